-- Builds a script's globals and the table `redis`, and returns the function that runs a script.
--
-- The interpreter serves many scripts, so none can change a shared table. An error from `host` is a userdata, and ends the
-- script without effect. Any other keeps the earlier writes, so it may be raised only where Redis raises one. For that reason
-- each library has all names that it has in Redis.
local host, libraries, redis_version = ...
local error, pcall, select, type, tostring, rawget, sub = error, pcall, select, type, tostring, rawget, string.sub
local copy_fields, require_type = libraries.copy_fields, libraries.require_type
local refuse_view, viewed_tables = libraries.refuse_view, libraries.viewed_tables

local MAX_ARGUMENT_COUNT = 1024
-- The globals that only Redis has.
local OMITTED_GLOBALS = {}
for name in ("bit cjson cmsgpack collectgarbage coroutine gcinfo load loadstring os struct"):gmatch("%S+") do
  OMITTED_GLOBALS[name] = true
end

local function refuse_assignment()
  host.abort("Attempt to modify a readonly table")
end

local function create_view(fields)
  local view = setmetatable({}, { __index = fields, __newindex = refuse_assignment, __metatable = false })
  viewed_tables[view] = fields
  return view
end

local function is_text(value)
  return type(value) == "string" or type(value) == "number"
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

local major_version, minor_version, patch_version = redis_version:match("(%d+)%.(%d+)%.(%d+)")
local redis = {
  LOG_DEBUG = 0,
  LOG_VERBOSE = 1,
  LOG_NOTICE = 2,
  LOG_WARNING = 3,
  REPL_NONE = 0,
  REPL_AOF = 1,
  REPL_REPLICA = 2,
  REPL_SLAVE = 2,
  REPL_ALL = 3,
  REDIS_VERSION = redis_version,
  REDIS_VERSION_NUM = (major_version * 256 + minor_version) * 256 + patch_version,
  acl_check_cmd = libraries.create_unsupported_function("redis.acl_check_cmd"),
}

local function create_error(message)
  return { err = "ERR " .. message }
end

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

function redis.sha1hex(...)
  if select("#", ...) ~= 1 then
    error(create_error("wrong number of arguments"))
  end
  return host.compute_sha1(is_text((...)) and (...) .. "" or "")
end

-- Returns the error of `error_reply` or `status_reply` for these arguments, if any.
local function find_reply_error(...)
  return (select("#", ...) ~= 1 or type((...)) ~= "string") and create_error("wrong number or type of arguments")
end

local function format_error(message)
  message = message:match("^%-?(%Z*)")
  local code, rest = message:match("^([^ ]*) (.*)")
  return (code or "ERR") .. " " .. (rest or message):match("^[\r\n]*(.-)[\r\n]*$")
end

function redis.error_reply(...)
  return find_reply_error(...) or { err = format_error(...) }
end

function redis.status_reply(...)
  return find_reply_error(...) or { ok = ... }
end

-- It writes nothing, because a client must not fill the node's log.
function redis.log(...)
  if select("#", ...) < 2 then
    error(create_error("redis.log() requires two arguments or more."))
  end
  local level = tonumber((...)) or error(create_error("First argument must be a number (log level)."))
  level = host.truncate_number(level)
  if level < redis.LOG_DEBUG or level > redis.LOG_WARNING then
    error(create_error("Invalid log level."))
  end
end

-- As in Redis without its debugger.
function redis.debug() end

function redis.breakpoint()
  return false
end

-- A commit always has a script's effects, and never the script.
function redis.replicate_commands()
  return true
end

-- Returns a function that accepts only the argument `default`.
local function create_setter(name, default, reason)
  return function(...)
    if select("#", ...) ~= 1 or tonumber((...)) ~= default then
      host.abort("redis." .. name .. "(" .. sub(tostring((...)), 1, 128) .. ") is not supported: " .. reason)
    end
  end
end

redis.setresp = create_setter("setresp", 2, "scripts use RESP2 types")
redis.set_repl = create_setter("set_repl", redis.REPL_ALL, "every write is replicated")

local globals = copy_fields(_G, "_VERSION assert error ipairs rawequal select setmetatable tonumber tostring type", {
  math = create_view(libraries.math),
  redis = create_view(redis),
  string = create_view(libraries.string),
  table = create_view(libraries.table),
  unpack = libraries.unpack,
})
globals._G = create_view(globals)

local string_metatable = getmetatable("")
string_metatable.__index, string_metatable.__metatable = libraries.string, create_view({ __index = globals.string })

for _, name in ipairs({ "next", "pairs", "rawset" }) do
  local original = _G[name]
  globals[name] = function(target, ...)
    require_type(target, 1, name, "table")
    refuse_view(target, name)
    return original(target, ...)
  end
end

function globals.getmetatable(...)
  refuse_view((...), "getmetatable")
  return getmetatable(...)
end

local function refuse_global(_, name)
  host.abort("Script attempted to access nonexistent global variable '" .. sub(tostring(name), 1, 128) .. "'")
end

function globals.rawget(target, ...)
  require_type(target, 1, "rawget", "table")
  if target == globals._G and OMITTED_GLOBALS[(...)] then
    refuse_global(target, ...)
  end
  return rawget(viewed_tables[target] or target, ...)
end

-- As in Redis, an error table becomes its message. One without a message is followed by its field `err`.
local function unwrap_error(is_success, ...)
  if is_success or type((...)) ~= "table" then
    return is_success, ...
  end
  local message = (...).err
  if is_text(message) then
    return false, message
  end
  return false, (...), message
end

function globals.pcall(...)
  if select("#", ...) == 0 then
    -- In Redis its behavior is undefined.
    host.abort("'pcall' without an argument is not supported")
  end
  return unwrap_error(propagate_fatal(pcall(...)))
end

-- The real xpcall would run `handler` inside the hook that has raised the error, where no further hook runs.
function globals.xpcall(...)
  local body, handler = ...
  if select("#", ...) < 2 then
    error("bad argument #2 to 'xpcall' (value expected)", 2)
  end
  local function call_handler(is_success, ...)
    if is_success then
      return true, ...
    end
    local is_handled, result = propagate_fatal(pcall(type(handler) == "function" and handler, (...)))
    if not is_handled then
      host.abort("the handler of 'xpcall' has raised an error, or is no function")
    end
    return false, result
  end
  return call_handler(propagate_fatal(pcall(body)))
end

setmetatable(globals, { __index = refuse_global })

-- Returns whether `script` has ended without an error, and its result or the error's message.
return function(script, keys, arguments)
  globals.KEYS, globals.ARGV = keys, arguments
  local is_success, result = pcall(setfenv(script, globals._G))
  globals.KEYS, globals.ARGV = nil, nil
  if propagate_fatal(is_success, result) then
    return true, result
  elseif type(result) == "table" then
    local message = result.err
    return false, is_text(message) and message or "ERR unknown error"
  end
  return false, "ERR " .. tostring(result)
end
