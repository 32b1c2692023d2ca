# Contended scripts: deciders and turns
