-- Returns the tables `string`, `table` and `math` of a script, its `unpack`, and helpers for `sandbox.lua`.
--
-- The time limit is a hook that runs only between Lua instructions and at calls, so each C function whose time the memory limit
-- does not bound is replaced here.
-- A replacement converts its arguments, and raises errors, exactly where the one in Redis does.
-- Anything else that it cannot do ends the script without effect, through `host.abort`.
local host = ...
local error, pcall, select, type, tonumber, rawget, rawset = error, pcall, select, type, tonumber, rawget, rawset
local sub, concat, floor, max, raw_unpack = string.sub, table.concat, math.floor, math.max, unpack

local MAX_UNPACK_COUNT = 7900
local MAX_INDEX = 2 ^ 30
local MAX_ARGUMENT_SIZE = 2 ^ 25

local function copy_fields(source, names, target)
  for name in string.gmatch(names, "%S+") do
    target[name] = source[name]
  end
  return target
end

local function create_unsupported_function(name)
  return function()
    host.abort(name .. " is not supported")
  end
end

-- The error has the line of the script that has called the library function, which has called the caller of this one.
local function raise_type_error(value, position, name, expected)
  error("bad argument #" .. position .. " to '" .. name .. "' (" .. expected .. " expected, got " .. type(value) .. ")", 4)
end

local function require_type(value, position, name, expected)
  if type(value) ~= expected then
    raise_type_error(value, position, name, expected)
  end
end

local function convert_text(value, position, name)
  if type(value) == "string" then
    return value
  elseif type(value) ~= "number" then
    raise_type_error(value, position, name, "string")
  end
  return value .. ""
end

-- Returns `value` without its fraction, or `default` for nil.
local function convert_integer(value, position, name, default)
  if value == nil and default then
    return default
  end
  local number = tonumber(value) or raise_type_error(value, position, name, "number")
  return number > 0 and number < MAX_INDEX and floor(number) or host.truncate_number(number)
end

-- Returns the low 32 bits of `integer`, with a sign. Most C functions keep only those.
local function narrow_integer(integer)
  integer = integer % 2 ^ 32
  return integer < 2 ^ 31 and integer or integer - 2 ^ 32
end

-- Returns `library[name]` with a limit on the total size of its arguments. That C function parses any count of strings as
-- numbers, and the memory limit counts a repeated string only once.
local function limit_argument_size(library, name)
  local original = library[name]
  return function(...)
    local argument_count = select("#", ...)
    if argument_count > 2 then
      local arguments, size = { ... }, 0
      for index = 1, argument_count do
        size = size + (type(arguments[index]) == "string" and #arguments[index] or 0)
      end
      if size > MAX_ARGUMENT_SIZE then
        host.abort("argument_size " .. size .. " of '" .. name .. "' exceeds max_argument_size " .. MAX_ARGUMENT_SIZE)
      end
    end
    -- An error gets the function's name and the script's line, as it does without this wrapper.
    local is_success, result = pcall(original, ...)
    if not is_success and type(result) ~= "string" then
      -- The hook has ended the script.
      error(result, 0)
    elseif not is_success then
      error(string.gsub(result, "to '%?'", "to '" .. name .. "'"), result == "not enough memory" and 0 or 2)
    end
    return result
  end
end

local safe_string = copy_fields(string, "byte len lower reverse sub upper", {})

safe_string.char, safe_string.format = limit_argument_size(string, "char"), limit_argument_size(string, "format")
safe_string.dump = create_unsupported_function("string.dump")

function safe_string.rep(text, count)
  text, count = convert_text(text, 1, "rep"), convert_integer(count, 2, "rep")
  -- A count above 32 bits exceeds the memory limit.
  return host.repeat_text(text, max(count, narrow_integer(count)))
end

-- Returns `pattern` without a leading ^, and whether it had one.
local function split_anchor(pattern)
  if sub(pattern, 1, 1) == "^" then
    return sub(pattern, 2), true
  end
  return pattern, false
end

-- Takes the results of host.find_pattern, and returns the captures, or else the whole match.
local function select_captures(subject, first, last, ...)
  if not first then
    return nil
  elseif select("#", ...) == 0 then
    return sub(subject, first, last)
  end
  return ...
end

function safe_string.find(subject, pattern, start, is_plain)
  subject, pattern = convert_text(subject, 1, "find"), convert_text(pattern, 2, "find")
  start = convert_integer(start, 3, "find", 1)
  if is_plain or not host.has_special_characters(pattern) then
    return host.find_text(subject, start, pattern)
  end
  return host.find_pattern(subject, start, split_anchor(pattern))
end

function safe_string.match(subject, pattern, start)
  subject, pattern = convert_text(subject, 1, "match"), convert_text(pattern, 2, "match")
  start = convert_integer(start, 3, "match", 1)
  return select_captures(subject, host.find_pattern(subject, start, split_anchor(pattern)))
end

function safe_string.gmatch(subject, pattern)
  subject, pattern = convert_text(subject, 1, "gmatch"), convert_text(pattern, 2, "gmatch")
  local start = 1
  local function advance_start(first, last, ...)
    start = first and max(first, last) + 1 or math.huge
    if first then
      return select_captures(subject, first, last, ...)
    end
  end
  return function()
    if start <= #subject + 1 then
      return advance_start(host.find_pattern(subject, start, pattern, false))
    end
  end
end

safe_string.gfind = safe_string.gmatch

-- Returns the replacement string `template` with each %n expanded.
local function expand_template(template, whole_match, ...)
  local parts, start = {}, 1
  while true do
    local index = host.find_text(template, start, "%")
    parts[#parts + 1] = sub(template, start, (index or 0) - 1)
    if not index then
      return concat(parts)
    end
    -- A final % escapes the terminator of the C string.
    local escaped = index < #template and sub(template, index + 1, index + 1) or "\0"
    local number = escaped >= "0" and escaped <= "9" and tonumber(escaped)
    if number and number > select("#", ...) then
      error("invalid capture index", 0)
    end
    parts[#parts + 1] = number and (select(number + 1, whole_match, ...)) or escaped
    start = index + 2
  end
end

function safe_string.gsub(subject, pattern, replacement, max_count)
  subject, pattern = convert_text(subject, 1, "gsub"), convert_text(pattern, 2, "gsub")
  max_count = narrow_integer(convert_integer(max_count, 4, "gsub", #subject + 1))
  if type(replacement) ~= "function" and type(replacement) ~= "table" then
    replacement = convert_text(replacement, 3, "gsub")
  end
  local parts, start, count, is_anchored = {}, 1, 0, nil
  pattern, is_anchored = split_anchor(pattern)
  local function create_replacement(whole_match, ...)
    if type(replacement) == "function" then
      -- As in Redis, each nested callback takes a level of the C stack, which has 200.
      local is_success, result = pcall(replacement, ...)
      if not is_success then
        error(result, 0)
      end
      return result or whole_match
    elseif type(replacement) == "table" then
      return replacement[(...)] or whole_match
    end
    return expand_template(replacement, whole_match, ...)
  end
  local function replace_match(first, last, ...)
    if first then
      local text = create_replacement(sub(subject, first, last), select_captures(subject, first, last, ...))
      if type(text) ~= "string" and type(text) ~= "number" then
        error("invalid replacement value (a " .. type(text) .. ")", 3)
      end
      parts[#parts + 1] = sub(subject, start, first - 1)
      parts[#parts + 1] = text
      -- After an empty match, the next one starts one character later.
      start, count = max(first, last) + 1, count + 1
      parts[#parts + 1] = sub(subject, last + 1, start - 1)
    end
    return first and not is_anchored
  end
  while count < max_count and start <= #subject + 1 do
    if not replace_match(host.find_pattern(subject, start, pattern, is_anchored)) then
      break
    end
  end
  return concat(parts) .. sub(subject, start), count
end

-- The read-only views of shared tables, each with the table that it shows. A view is empty, so raw access must not reach it.
local viewed_tables = {}

local function refuse_view(value, name)
  if viewed_tables[value] then
    host.abort("'" .. name .. "' is not supported on a readonly table")
  end
end

local safe_table = copy_fields(table, "concat getn maxn setn", {})

function safe_table.insert(list, ...)
  require_type(list, 1, "insert", "table")
  refuse_view(list, "insert")
  local argument_count, index, value = select("#", ...), ...
  if argument_count == 1 then
    rawset(list, #list + 1, index)
    return
  elseif argument_count ~= 2 then
    error("wrong number of arguments to 'insert'", 2)
  end
  index = narrow_integer(convert_integer(index, 2, "insert"))
  for moved_index = #list, index, -1 do
    rawset(list, moved_index + 1, rawget(list, moved_index))
  end
  rawset(list, index, value)
end

function safe_table.remove(list, index)
  require_type(list, 1, "remove", "table")
  local length = #list
  index = narrow_integer(convert_integer(index, 2, "remove", length))
  if index >= 1 and index <= length then
    local value = rawget(list, index)
    for moved_index = index, length do
      rawset(list, moved_index, rawget(list, moved_index + 1))
    end
    return value
  end
end

-- The C function always gets a callback, because it would otherwise compare the whole list without a hook.
function safe_table.sort(list, is_less)
  require_type(list, 1, "sort", "table")
  if is_less ~= nil then
    require_type(is_less, 2, "sort", "function")
  end
  table.sort(list, function(left, right)
    if is_less then
      return is_less(left, right)
    end
    return left < right
  end)
end

for _, name in ipairs({ "foreach", "foreachi" }) do
  safe_table[name] = function(list, visit)
    require_type(list, 1, name, "table")
    require_type(visit, 2, name, "function")
    refuse_view(list, name)
    return table[name](list, visit)
  end
end

local function safe_unpack(list, first, last)
  require_type(list, 1, "unpack", "table")
  first = narrow_integer(convert_integer(first, 2, "unpack", 1))
  last = narrow_integer(convert_integer(last, 3, "unpack", #list))
  -- The C function computes with them as 32-bit integers.
  if first <= last and (last - first >= MAX_UNPACK_COUNT or max(-first, last) >= MAX_INDEX) then
    host.abort("unpack from " .. first .. " to " .. last .. " exceeds max_unpack_count " .. MAX_UNPACK_COUNT
      .. " or max_unpack_index " .. MAX_INDEX)
  end
  return raw_unpack(list, first, last)
end

local safe_math = copy_fields(
  math,
  [[abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp huge ldexp log log10 mod modf pi pow rad
    sin sinh sqrt tan tanh]],
  { max = limit_argument_size(math, "max"), min = limit_argument_size(math, "min") }
)

function safe_math.randomseed(seed)
  host.set_random_seed(narrow_integer(convert_integer(seed, 1, "randomseed")))
end

function safe_math.random(...)
  local fraction, argument_count, first, last = host.draw_random_fraction(), select("#", ...), ...
  if argument_count == 0 then
    return fraction
  elseif argument_count == 1 then
    first, last = 1, first
  elseif argument_count > 2 then
    error("wrong number of arguments", 2)
  end
  first = narrow_integer(convert_integer(first, 1, "random"))
  last = narrow_integer(convert_integer(last, argument_count, "random"))
  local size = last - first + 1
  if size < 1 then
    error("bad argument #" .. argument_count .. " to 'random' (interval is empty)", 2)
  elseif size >= 2 ^ 31 then
    -- In Redis it overflows.
    host.abort("the interval of 'random' has " .. size .. " integers, and at most 2147483647 are supported")
  end
  return floor(fraction * size) + first
end

return {
  string = safe_string,
  table = safe_table,
  math = safe_math,
  unpack = safe_unpack,
  copy_fields = copy_fields,
  create_unsupported_function = create_unsupported_function,
  refuse_view = refuse_view,
  require_type = require_type,
  viewed_tables = viewed_tables,
}
