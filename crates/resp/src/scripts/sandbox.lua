-- Builds what a script can reach, and returns the function that runs one.
--
-- The interpreter serves many scripts, so none can change a shared table. The time limit is a hook that runs only between
-- Lua instructions, so each C function that could run long is replaced here. An error from `host` is a userdata, and ends
-- the script without effect.
local host = ...
local error, pcall, select, type, tostring, rawget, rawset = error, pcall, select, type, tostring, rawget, rawset
local sub, concat, sort, raw_unpack = string.sub, table.concat, table.sort, unpack

local MAX_ARGUMENT_COUNT = 1024
local MAX_UNPACK_COUNT = 7900
local MAX_INDEX = 2 ^ 30

local function copy_fields(source, names, target)
  for name in string.gmatch(names, "%S+") do
    target[name] = source[name]
  end
  return target
end

local function refuse_assignment()
  host.abort("Attempt to modify a readonly table")
end

-- Returns a read-only view of `library`. It is a userdata, because rawset can change any table.
local function protect_library(library)
  local proxy = newproxy(true)
  local metatable = getmetatable(proxy)
  metatable.__index, metatable.__newindex, metatable.__metatable = library, refuse_assignment, false
  return proxy
end

local function is_fatal(failure)
  return type(failure) == "userdata"
    or failure == "not enough memory"
    or (type(failure) == "string" and sub(failure, -14) == "stack overflow")
end

-- Takes the results of pcall, and raises a fatal error again.
local function propagate_fatal(is_success, ...)
  if not is_success and is_fatal((...)) then
    error((...), 0)
  end
  return is_success, ...
end

local safe_string = copy_fields(string, "byte char format len lower reverse sub upper", { rep = host.repeat_text })

local function convert_text(value, position, name)
  if type(value) ~= "string" and type(value) ~= "number" then
    error("bad argument #" .. position .. " to '" .. name .. "' (string expected, got " .. type(value) .. ")", 3)
  end
  return value .. ""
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
  if is_plain then
    return host.find_text(subject, start or 1, pattern)
  end
  return host.find_pattern(subject, start or 1, split_anchor(pattern))
end

function safe_string.match(subject, pattern, start)
  subject, pattern = convert_text(subject, 1, "match"), convert_text(pattern, 2, "match")
  return select_captures(subject, host.find_pattern(subject, start or 1, split_anchor(pattern)))
end

function safe_string.gmatch(subject, pattern)
  subject, pattern = convert_text(subject, 1, "gmatch"), convert_text(pattern, 2, "gmatch")
  local start = 1
  local function advance_start(first, last, ...)
    start = first and math.max(first, last) + 1 or math.huge
    return select_captures(subject, first, last, ...)
  end
  return function()
    if start <= #subject + 1 then
      return advance_start(host.find_pattern(subject, start, pattern, false))
    end
  end
end

-- Returns the replacement string `template` with each %n expanded.
local function expand_template(template, whole_match, ...)
  local parts, start = {}, 1
  while true do
    local index = host.find_text(template, start, "%")
    parts[#parts + 1] = sub(template, start, (index or 0) - 1)
    if not index then
      return concat(parts)
    end
    local escaped = sub(template, index + 1, index + 1)
    local number = tonumber(escaped)
    if number and number > select("#", ...) then
      error("invalid capture index", 0)
    end
    parts[#parts + 1] = number and (select(number + 1, whole_match, ...)) or escaped
    start = index + 2
  end
end

function safe_string.gsub(subject, pattern, replacement, max_count)
  subject, pattern = convert_text(subject, 1, "gsub"), convert_text(pattern, 2, "gsub")
  local parts, start, count, is_anchored = {}, 1, 0, nil
  pattern, is_anchored = split_anchor(pattern)
  local function create_replacement(whole_match, ...)
    if type(replacement) == "function" then
      return replacement(...) or whole_match
    elseif type(replacement) == "table" then
      return replacement[(...)] or whole_match
    end
    return expand_template(convert_text(replacement, 3, "gsub"), whole_match, ...)
  end
  local function replace_match(first, last, ...)
    if first then
      parts[#parts + 1] = sub(subject, start, first - 1)
      parts[#parts + 1] = create_replacement(sub(subject, first, last), select_captures(subject, first, last, ...))
      -- After an empty match, the next one starts one character later.
      start, count = math.max(first, last) + 1, count + 1
      parts[#parts + 1] = sub(subject, last + 1, start - 1)
    end
    return first and not is_anchored
  end
  max_count = tonumber(max_count) or math.huge
  while count < max_count and start <= #subject + 1 do
    if not replace_match(host.find_pattern(subject, start, pattern, is_anchored)) then
      break
    end
  end
  return concat(parts) .. sub(subject, start), count
end

local string_metatable = getmetatable("")
string_metatable.__index, string_metatable.__metatable = safe_string, false

local safe_table = copy_fields(table, "concat getn maxn", {})

function safe_table.insert(list, ...)
  local argument_count, index, value = select("#", ...), ...
  if argument_count == 1 then
    index, value = #list + 1, index
  elseif argument_count ~= 2 then
    error("wrong number of arguments to 'insert'", 2)
  end
  for moved_index = #list, index, -1 do
    rawset(list, moved_index + 1, rawget(list, moved_index))
  end
  rawset(list, index + 0, value)
end

function safe_table.remove(list, index)
  local length = #list
  index = tonumber(index) or length
  if index >= 1 and index <= length then
    local value = rawget(list, index)
    for moved_index = index, length do
      rawset(list, moved_index, rawget(list, moved_index + 1))
    end
    return value
  end
end

function safe_table.sort(list, is_less)
  sort(list, function(left, right)
    if is_less then
      return is_less(left, right)
    end
    return left < right
  end)
end

local safe_math = copy_fields(
  math,
  [[abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp huge ldexp log log10 max min mod modf pi pow rad
    sin sinh sqrt tan tanh]],
  { randomseed = host.set_random_seed }
)

function safe_math.random(first, last)
  if not first then
    return host.draw_random_fraction()
  elseif not last then
    first, last = 1, first
  end
  if first + 0 > last + 0 then
    error("bad argument to 'random' (interval is empty)", 2)
  end
  return math.floor(host.draw_random_fraction() * (last - first + 1)) + first
end

local redis = { LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3, sha1hex = host.compute_sha1 }

function redis.pcall(...)
  if select("#", ...) > MAX_ARGUMENT_COUNT then
    host.abort("argument count " .. select("#", ...) .. " exceeds the limit of " .. MAX_ARGUMENT_COUNT)
  end
  return host.execute_command(...)
end

function redis.call(...)
  local reply = redis.pcall(...)
  if type(reply) == "table" and reply.err then
    error(reply)
  end
  return reply
end

function redis.error_reply(message)
  message = sub(message, 1, 1) == "-" and sub(message, 2) or message
  return { err = host.find_text(message, 1, " ") and message or "ERR " .. message }
end

function redis.status_reply(text)
  return { ok = text }
end

-- A client must not fill the node's log.
function redis.log() end

-- A commit always has a script's effects, and never the script.
function redis.replicate_commands()
  return true
end

function redis.setresp(version)
  if version ~= 2 then
    host.abort("redis.setresp(" .. tostring(version) .. ") is not supported: scripts use RESP2 types")
  end
end

local globals = copy_fields(
  _G,
  "_VERSION assert error getmetatable ipairs next pairs rawequal rawget rawset select setmetatable tonumber tostring type",
  {
    math = protect_library(safe_math),
    redis = protect_library(redis),
    string = protect_library(safe_string),
    table = protect_library(safe_table),
  }
)

function globals.unpack(list, first, last)
  first, last = (first or 1) + 0, (last or #list) + 0
  -- The C function subtracts them as 32-bit integers.
  if not (last - first < MAX_UNPACK_COUNT and math.abs(first) < MAX_INDEX and math.abs(last) < MAX_INDEX) then
    error("too many results to unpack", 2)
  end
  return raw_unpack(list, first, last)
end

-- As in Redis, the error of redis.call becomes its message.
local function unwrap_error(is_success, ...)
  local message = not is_success and type((...)) == "table" and rawget((...), "err")
  if type(message) == "string" then
    return false, message
  end
  return is_success, ...
end

function globals.pcall(...)
  return unwrap_error(propagate_fatal(pcall(...)))
end

-- The real xpcall would run `handler` inside the hook that has raised the error, where no further hook runs.
function globals.xpcall(body, handler)
  local function call_handler(is_success, ...)
    if is_success then
      return true, ...
    end
    return false, (handler((...)))
  end
  return call_handler(propagate_fatal(pcall(body)))
end

setmetatable(globals, {
  __index = function(_, name)
    host.abort("Script attempted to access nonexistent global variable '" .. sub(tostring(name), 1, 128) .. "'")
  end,
})
local environment_metatable = { __index = globals, __newindex = refuse_assignment, __metatable = false }

-- Returns whether `script` has ended without an error, and its result or the error's message.
return function(script, keys, arguments)
  local environment = { KEYS = keys, ARGV = arguments }
  environment._G = environment
  local is_success, result = propagate_fatal(pcall(setfenv(script, setmetatable(environment, environment_metatable))))
  if is_success then
    return true, result
  elseif type(result) == "table" then
    return false, tostring(rawget(result, "err") or "ERR unknown error")
  end
  return false, "ERR " .. tostring(result)
end
