"""Calls the functions that the sandbox replaces with generated arguments, here and in Redis 8.8.

Each script must give the result of Redis and leave the same key, or be refused without effect.
"""

import random
import re
import struct

import pytest

from test_differential import Command, Connection, reference, subject

__all__ = ["reference", "subject"]

# The key shows how far the script has run. The reply describes all results, and the table `list`.
SCRIPT = """
local function describe(value, depth)
  if type(value) == 'table' and depth < 3 then
    local fields = {}
    for key, field in pairs(value) do
      if key ~= 'ignore_error_stats_update' then -- Redis adds it to some errors.
        fields[#fields + 1] = describe(key, depth + 1) .. '=' .. describe(field, depth + 1)
      end
    end
    table.sort(fields)
    return '{' .. table.concat(fields, ',') .. '}'
  end
  local format = ({number = '%%.17g', string = '%%q'})[type(value)]
  return format and format:format(value) or type(value) .. tostring(not value)
end
local function pack(...) return {count = select('#', ...), ...} end
local function drain(iterator) return pack(iterator()), pack(iterator()), pack(iterator()) end
local list = {'d', 'b', 'e', 'a', 'c'}
math.randomseed(1)
redis.call('SET', KEYS[1], 'started')
local results = pack(%s)
redis.call('SET', KEYS[1], 'ended')
return describe({results, list}, 0)
"""
# The only reasons for which a generated call may be refused.
REFUSAL = re.compile(
    rb"-ERR .*(malformed pattern|range of a 64-bit integer|max_unpack_count|max_script_|readonly"
    rb"|is not supported|interval of 'random'|handler of 'xpcall'|nonexistent global).*no effect"
)
# The reason for the one case that nests calls.
STACK_REFUSAL = re.compile(rb"-ERR .*C stack overflow.*no effect")

NUMBERS = "0 -0 1 2 3 5 6 9 -1 -2 -9 0.5 -0.5 1.9 2.5 -1.5 5.5 '2' '2.5' '0x2' 2^32+2 1-2^32 2^53"
NUMBER_ARGUMENTS = NUMBERS.split()
TEXTS = ["''", "'a'", "'a)b'", "')'", "']'", "'a.b%c'", "'abab'", "'a\\0b.'", "'\\0'", "12", "1.5"]
PATTERNS = [*TEXTS, "'.'", "'(a)(b?)'", "'()'", "'^a'", "'b*'", "'%d'", "'.\\0x'", "'a$\\0'"]
TEMPLATES = ["'x'", "'%'", "'x%'", "'%0%1'", "'%2'", "'%%'", "'% '", "'%\\0'", "7", "'%a'"]
TABLES = ["list", "list", "list", "{}", "{1, 2, nil, 4}", "{a = 'x', b = true, [1] = 2.5}"]
FUNCTIONS = [
    *("function() end", "function(...) return ... end", "function() return {} end", "type"),
    *("function(a, b) return a > b end", "function() error({}) end", "function() return 1 end"),
    *("function() error({err = 5}) end", "function() error('a', 0) end", "function() error() end"),
]
MESSAGES = ["'A b'", "'-A b'", "'-'", "'--a'", "' a'", "'A \\r\\nb\\n'", "'\\na\\r'", *TEXTS]
ANY_VALUES = [
    *("nil", "false", "true", "'x'", "{}", "type", "0/0", "1/0", "-1/0", "2^63", "1e300"),
    *("1", "2.5", "''", "list"),
]
# For each call, the usual values of each argument.
SIGNATURES = {
    "string.find(%s)": [TEXTS, PATTERNS, NUMBER_ARGUMENTS, ["true", "false"]],
    "string.match(%s)": [TEXTS, PATTERNS, NUMBER_ARGUMENTS],
    "drain(string.gmatch(%s))": [TEXTS, PATTERNS],
    "drain(string.gfind(%s))": [TEXTS, PATTERNS],
    "string.gsub(%s)": [TEXTS, PATTERNS, TEMPLATES + TABLES[3:] + FUNCTIONS, NUMBER_ARGUMENTS],
    "string.rep(%s)": [TEXTS, NUMBER_ARGUMENTS],
    "string.char(%s)": [NUMBER_ARGUMENTS] * 3,
    "string.format(%s)": [["'%d'", "'%5.2f %s'", "'%q%c'", "'%y'"], NUMBER_ARGUMENTS, TEXTS],
    "math.max(%s)": [NUMBER_ARGUMENTS] * 3,
    "math.min(%s)": [NUMBER_ARGUMENTS] * 3,
    "table.insert(%s)": [TABLES, NUMBER_ARGUMENTS, TEXTS],
    "table.remove(%s)": [TABLES, NUMBER_ARGUMENTS],
    "table.sort(%s)": [TABLES, FUNCTIONS],
    "table.foreach(%s)": [TABLES[:5], FUNCTIONS],
    "table.foreachi(%s)": [TABLES, FUNCTIONS],
    "unpack(%s)": [TABLES, NUMBER_ARGUMENTS, NUMBER_ARGUMENTS],
    "math.random(%s)": [[*NUMBER_ARGUMENTS, "10^9"], [*NUMBER_ARGUMENTS, "10^9", "10^10"]],
    "pack(math.randomseed(%s)), math.random(), math.random(99)": [[*NUMBER_ARGUMENTS, "1.7e12"]],
    "next(%s)": [TABLES[:5], ["nil", "1", "5", "9"]],
    "pairs(%s)": [TABLES],
    "rawget(%s)": [TABLES, NUMBER_ARGUMENTS],
    "rawset(%s)": [TABLES, NUMBER_ARGUMENTS, TEXTS],
    "getmetatable(%s) ~= nil": [[*TABLES, "'a'", "setmetatable({}, {})"]],
    "hide_message(pcall(%s))": [FUNCTIONS, TEXTS, TEXTS],
    "hide_message(xpcall(%s))": [FUNCTIONS, FUNCTIONS],
    "redis.sha1hex(%s)": [TEXTS],
    "redis.error_reply(%s)": [MESSAGES],
    "redis.status_reply(%s)": [MESSAGES],
    "redis.log(%s)": [NUMBER_ARGUMENTS[:-3], TEXTS],
    "redis.pcall('echo', %s)": [NUMBER_ARGUMENTS],
    "redis.setresp(%s)": [["2", "2", "2", "'2'", "3"]],
    "redis.set_repl(%s)": [["redis.REPL_ALL"] * 4 + ["redis.REPL_NONE"]],
}
# The interpreter's own messages have positions and variable names, which may differ.
HIDE_MESSAGE = """(function(is_success, first, ...)
  return is_success, type(first) == 'string' and #first > 9 or first, ...
end)"""
NESTED_GSUB = """(function()
  local function nest(depth)
    return depth == 0 and 'b' or (('a'):gsub('a', function() return nest(depth - 1) end))
  end
  return nest(%d)
end)()"""
FAILING_COMMANDS = ["'INCR', KEYS[1]", "'GET'", "'SET', KEYS[1], 1, 'OTHER'", "'GET', {}", ""]
# Redis compares an option only up to its first NUL.
NUL_COMMANDS = [
    *("'SET', KEYS[1], 1, 'EX\\0x', 100", "'SET', KEYS[1], 1, 'NX\\0', 'GET\\0'"),
    *("'EXPIRE', KEYS[1], 100, 'NX\\0x'", "'GETEX', KEYS[1], 'EX\\0', 100"),
    *("'DELEX', KEYS[1], 'IFEQ\\0', 'started'", "'INCREX', KEYS[1], 'BYINT\\0', 3"),
]


def assert_same_or_no_effect(
    subject: Connection,
    reference: Connection,
    prefix: str,
    expressions: list[str],
    refusal: re.Pattern[bytes] = REFUSAL,
) -> list[str]:
    """Evaluate `expressions` on both servers, and return those that get `refusal` from epochkv."""
    refused, differences = [], []
    for start in range(0, len(expressions), 50):
        batch = expressions[start : start + 50]
        commands: list[Command] = []
        for index, expression in enumerate(batch):
            key = f"{prefix}{index}".encode()
            source = SCRIPT % expression.replace("hide_message", HIDE_MESSAGE)
            commands += [[b"EVAL", source.encode(), b"1", key], [b"GETDEL", key]]
        actual, expected = (server.execute_pipeline(commands) for server in (subject, reference))
        for index, expression in enumerate(batch):
            reply, value = actual[2 * index : 2 * index + 2]
            expected_reply, expected_value = expected[2 * index : 2 * index + 2]
            is_same = reply == expected_reply or reply[:1] == expected_reply[:1] == b"-"
            if refusal.match(reply) and value == b"$-1\r\n":
                refused.append(expression)
            elif not is_same or value != expected_value:
                differences.append((expression, reply, value, expected_reply, expected_value))
    assert differences[:5] == []
    return refused


@pytest.mark.parametrize("call", SIGNATURES)
def test_replaced_function_is_equal(
    subject: Connection, reference: Connection, prefix: str, call: str
) -> None:
    """Arguments are sometimes missing, surplus or of another type."""
    generator, expressions = random.Random(call), []
    for _ in range(40 * len(SIGNATURES[call]) ** 2):
        choices = [*SIGNATURES[call], ANY_VALUES]
        count = len(choices) - generator.choices([0, 1, 2, 3], [1, 12, 4, 1])[0]
        # Redis's pcall has undefined behavior without an argument.
        arguments = [
            generator.choice(ANY_VALUES if generator.random() < 0.1 else values)
            for values in choices[: max(count, "pcall" in call)]
        ]
        expressions.append(call % ", ".join(arguments))
    refused = assert_same_or_no_effect(subject, reference, prefix, expressions)
    assert len(refused) < len(expressions) * 0.6


def test_arbitrary_pattern_is_equal(
    subject: Connection, reference: Connection, prefix: str
) -> None:
    """The patterns are any characters, so many are malformed."""
    generator, expressions = random.Random(0), []
    for _ in range(2000):
        text = "".join(generator.choices([*"aab%]-^)", "\\0"], k=generator.randrange(6)))
        size = generator.randint(1, 4)
        pattern = "".join(generator.choices([*"ab%%[]]--^$()*?.1f", "\\000"], k=size))
        pattern = generator.choice(["%s", "[%s]", "[#-%s]"]) % pattern
        expressions.append(f"pack(('{text}'):find('{pattern}')), ('{text}'):gsub('{pattern}', 0)")
    refused = assert_same_or_no_effect(subject, reference, prefix, expressions)
    assert len(refused) < len(expressions) * 0.4


def test_every_name_of_redis_exists_or_is_refused(
    subject: Connection, reference: Connection, prefix: str
) -> None:
    """A missing member would be nil, and its call would be an error that keeps earlier writes."""
    source = b"local names = {} for name in pairs(%s) do names[#names + 1] = name end return names"
    expressions = []
    for library in ("_G", "redis", "string", "table", "math"):
        reply = reference.execute_pipeline([[b"EVAL", source % library.encode(), b"0"]])[0]
        names = [name for name in reply.decode().split("\r\n")[2::2] if name[:2] != "__"]
        assert len(names) > 5
        expressions += [f"type({library}.{name})" for name in names]
        expressions += [f"type(rawget({library}, '{name}'))" for name in names]
    refused = assert_same_or_no_effect(subject, reference, prefix, expressions)
    assert all("_G" in expression for expression in refused)


def test_special_cases_are_equal_or_refused(
    subject: Connection, reference: Connection, prefix: str
) -> None:
    supported = [
        *("redis.debug('a')", "redis.breakpoint()", "math.floor(redis.REDIS_VERSION_NUM / 256)"),
        *("redis.server", "rawget(_G, 'server')", "getmetatable('').__index.len('ab')"),
        *("table.setn(list, 1)", "select('#', unpack({}, 1, 7900))", "unpack(list, 2^30, 1)"),
        "redis.call('DEL', KEYS[1]), redis.call('INCRBY', KEYS[1], math.ceil(-0.5))",
        "pcall(error, setmetatable({}, {__index = {err = 'A b'}}))",
        *(f"redis.pcall({line}).ignore_error_stats_update" for line in FAILING_COMMANDS),
        *(f"redis.pcall({line}), redis.call('TTL', KEYS[1]) > 0" for line in NUL_COMMANDS),
        NESTED_GSUB % 150,
    ]
    unsupported = [
        *("pairs(math)", "next(_G)", "rawset(_G, 'a', 1)", "table.insert(math, 1)"),
        *("table.foreach(redis, type)", "getmetatable(string)", "(function() KEYS = 1 end)()"),
        *("redis.acl_check_cmd('get', 'a')", "string.dump(pack)", "unpack({}, 1, 7950)"),
        *("math.random(0, 2^31 - 1)", "xpcall(error, error)", "pcall()"),
    ]
    refused = assert_same_or_no_effect(subject, reference, prefix, supported + unsupported)
    assert refused == unsupported
    too_deep = [NESTED_GSUB % 250]
    assert assert_same_or_no_effect(subject, reference, prefix, too_deep, STACK_REFUSAL) == too_deep


def test_number_arguments_are_equal(subject: Connection, reference: Connection) -> None:
    """A command gets the same text for any number."""
    generator = random.Random(0)
    numbers = [
        sign * digits * 10.0**power
        for sign in (1, -1)
        for digits in (0, 1, 5, 12, 1234567, 123456789012345, 2**62, 2**62 + 1024, 2**63)
        for power in range(-25, 25)
    ]
    numbers += struct.unpack("5000d", generator.randbytes(40_000))
    numbers += [generator.random() * 10 ** generator.randint(-9, 22) for _ in range(5000)]
    numbers += [round(generator.uniform(-1000, 1000), 2) * 1.19 for _ in range(5000)]
    texts = [repr(number).encode() for number in numbers] + [b"inf", b"-inf", b"nan", b"-nan"]
    source = b"for i = 1, #ARGV do ARGV[i] = redis.call('echo', ARGV[i] + 0) end return ARGV"
    for start in range(0, len(texts), 500):
        command = [b"EVAL", source, b"0", *texts[start : start + 500]]
        actual, expected = (
            server.execute_pipeline([command])[0].split(b"\r\n") for server in (subject, reference)
        )
        assert actual == expected


def test_results_are_equal_or_refused(
    subject: Connection, reference: Connection, prefix: str
) -> None:
    supported = [
        *("-0", "-2^63", "2^63 - 1024", "{ok = 'a\\0b'}", "{ok = 'a\\r\\n'}", "{ok = 1, 2}"),
        *("{err = 'A b\\0c'}", "{err = 'A b\\r\\n'}", "{err = 'A\\nb'}", "{err = '-A b'}", "math"),
        *("{set = 'a'}", "{1, double = 'a'}", "{err = ''}", "{ok = ''}"),
    ]
    for text in supported:
        command = [b"EVAL", f"return {text}".encode(), b"0"]
        assert subject.execute_pipeline([command]) == reference.execute_pipeline([command]), text
    key = prefix.encode()
    for text in ("2^63", "0/0", "{-1/0}", "{1, map = {}}", "{1, double = 2}", "{ok = '\\255'}"):
        source = f"redis.call('SET', KEYS[1], 1) return {text}".encode()
        reply, value = subject.execute_pipeline([[b"EVAL", source, b"1", key], [b"GET", key]])
        assert (reply.endswith(b"no effect\r\n"), value) == (True, b"$-1\r\n"), text


@pytest.mark.parametrize(
    "line",
    [
        *("SET key 1 PX 9007199254740991", "SETEX key 9007199254740 1", "SET key 1 IFEQ 1 NX"),
        *("PEXPIREAT key 9223372036854775807", "EXPIRE key 9007199254740", "GETEX key EX 0"),
        *("GETEX key PX x", "DELEX key OTHER 1", "CONFIG RESETSTAT", "COMMAND GETKEYS GET key"),
    ],
)
def test_command_that_only_redis_executes_discards_the_others(
    subject: Connection, reference: Connection, prefix: str, line: str
) -> None:
    """An error for that command alone would apply half of a transaction or a script."""
    key, other_key = f"{prefix}a".encode(), f"{prefix}b".encode()
    command = [key if word == b"key" else word for word in line.encode().split()]
    transaction = [[b"MULTI"], [b"SET", other_key, b"1"], command, [b"EXEC"]]
    assert not reference.execute_pipeline(transaction)[-1].split(b"\r\n")[2].startswith(b"-")
    assert subject.execute_pipeline(transaction)[-1].startswith(b"-EXECABORT")
    source = b"redis.call('SET', KEYS[2], 1) return redis.pcall(unpack(ARGV))"
    script = [b"EVAL", source, b"2", key, other_key, *command]
    reply, count = subject.execute_pipeline([script, [b"EXISTS", key, other_key]])
    assert (reply.endswith(b"no effect\r\n"), count) == (True, b":0\r\n")


@pytest.mark.parametrize("code", [b"UNAVAILABLE", b"UNKNOWN"])
def test_error_code_of_a_script_does_not_fail_later_commands(
    subject: Connection, reference: Connection, prefix: str, code: bytes
) -> None:
    key = prefix.encode()
    script = [b"EVAL", b"return redis.error_reply('%s seat')" % code, b"1", key]
    commands = [script, [b"SET", key, b"1"], [b"GET", key]] * 10
    assert subject.execute_pipeline(commands) == reference.execute_pipeline(commands)
