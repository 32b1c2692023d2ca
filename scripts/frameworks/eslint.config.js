import js from "@eslint/js";

export default [js.configs.recommended, { languageOptions: { globals: { console: false, process: false, setInterval: false } } }];
