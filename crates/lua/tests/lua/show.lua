-- Any value as text, the same on every server.
local function show(value)
  if type(value) == 'number' then return value ~= value and 'nan' or string.format('%.17g', value) end
  if type(value) == 'string' then return '<' .. value .. '>' end
  if type(value) == 'function' then return 'function' end
  if type(value) ~= 'table' then return tostring(value) end
  local entries = {}
  for k, v in pairs(value) do entries[#entries + 1] = show(k) .. '=' .. show(v) end
  table.sort(entries)
  return '{' .. table.concat(entries, ',') .. '}'
end
