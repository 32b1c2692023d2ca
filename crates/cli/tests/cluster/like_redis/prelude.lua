-- What every random script begins with. `r` is the last reply, and `out` collects them all.
local r, out = false, {}

local function note(reply)
  r = reply
  -- What an integer beyond 64 bits becomes in a reply depends on Redis's processor.
  local is_huge = type(r) == 'number' and math.abs(r) > 2 ^ 53
  out[#out + 1] = is_huge and tostring(r) or r == nil and 'nil' or r
end

-- Something to store that depends on the last reply.
local function derived()
  return type(r) == 'string' and r:sub(1, 20) or type(r) == 'number' and r or #out
end

-- A checksum that does not depend on the order of a reply's rows.
local function unordered(reply, width)
  if reply.err then return reply end
  local sum = 0
  local function add(row) sum = sum + tonumber(redis.sha1hex(row):sub(1, 6), 16) end
  for field, value in pairs(reply.map or {}) do add(field .. ':' .. value) end
  for i = 1, #reply, width do add(table.concat(reply, '=', i, i + width - 1)) end
  return sum
end

local function rounded(left, grain)
  return left < 0 and left or math.floor(left / grain + 0.5)
end
