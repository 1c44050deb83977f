"""Sends the same random commands to epochkv and to Redis 8.8, and compares the replies' bytes."""

import hashlib
import random
import re
import socket
from collections.abc import Callable, Iterator

import pytest

Command = list[bytes]

INTEGERS = [0, 1, -1, 2, -3, 7, 10**18 - 1, 2**63 - 1, 2**63 - 2, -(2**63), -(2**63) + 1]
NON_INTEGERS = [
    b"",
    b"a",
    b"01",
    b"+1",
    b"-0",
    b" 1",
    b"1.5",
    b"9223372036854775808",
    b"\0\r\n\xff",
]
GLOB_TOKENS = [b"*", b"?", b"a", b"b", b"[ab]", b"[^a]", b"[c-a]", b"\\*", b"\\a", b"[\\]]", b"."]

# The servers start a duration at different instants. Only deadlines fall into this range.
DEADLINE_RANGE = range(9_000, 10**13)
MAX_DEADLINE_DIFFERENCE = 5_000
TRANSACTION_COMMANDS = {b"multi", b"exec", b"discard", b"watch", b"unwatch"}

# Covered by `test_scan_returns_same_keys`, or by `test_clients.py` where Redis has no such command
# or describes itself in the reply.
COMMANDS_WITH_OTHER_TESTS = {
    *(b"scan", b"resolve", b"commit"),
    *(b"auth", b"command", b"config", b"hello", b"info", b"quit", b"time"),
}
SCRIPT_COMMANDS = {b"eval", b"evalsha", b"eval_ro", b"evalsha_ro", b"script"}

# Returns the replies to the commands in ARGV, each of which starts with its argument count.
COMMAND_SCRIPT = b"""
local replies, index = {}, 1
while index <= #ARGV do
  local last = index + ARGV[index]
  replies[#replies + 1] = redis.%s(unpack(ARGV, index + 1, last))
  index = last + 1
end
return replies
"""
# Applies each function that takes a pattern.
PATTERN_SCRIPT = b"""
local subject, pattern, start = ARGV[1], ARGV[2], tonumber(ARGV[3])
local matches = {}
for first, second in subject:gmatch(pattern) do matches[#matches + 1] = {first, second} end
return {
  {subject:find(pattern, start)}, {subject:find(pattern, start, true)},
  {subject:match(pattern, start)}, matches, {subject:gsub(pattern, "<%0%1%%>")},
  {subject:gsub(pattern, {a = "x", [1] = 2}, 2)},
  {subject:gsub(pattern, function(first, second) return second end)},
}
"""
PATTERN_TOKENS = rb"a b . %a %d %S %. [ab] [^a] [a-c1] []] [%d-] (a) (.-) (%w+) ()".split()
PATTERN_TOKENS += rb"%b() %f[%w] ((a)b?) $ ^ a* b+ .- %d? [^b]*".split()
LUA_EXPRESSIONS = [
    *("nil", "true", "false", "3.99", "-3.99", "2^53", "'a\\0b'", "{1, nil, 2}", "{1, {2, {'x'}}}"),
    *("{ok = 'FINE'}", "{err = 'CODE text'}", "{1, {err = 'CODE a'}, false}", "function() end"),
    *("redis.error_reply('CODE text')", "redis.error_reply('text')", "redis.status_reply('A')"),
    *("redis.sha1hex('')", "redis.replicate_commands()", "redis.log(redis.LOG_DEBUG, 'a')"),
    *("redis.call('ping')", "redis.call('echo', 12)", "redis.call('echo', 0.1)", "redis.call()"),
    *("redis.call('echo', 2^53)", "redis.pcall('echo', {})", "#redis.call('time')"),
    *("{pcall(redis.call, 'get')}", "{pcall(error, 'a')}", "{xpcall(error, type)}"),
    *("error('a')", "error({err = 'CODE a'})", "nil + 1", "1 +", "{KEYS, ARGV, _G.ARGV}"),
    *("('ab'):rep(3)", "('ab'):rep(-1)", "('%5.2f|%q'):format(1, 'a')", "{unpack({1, 2, 3}, 2)}"),
    *(
        "{math.max(1, nil)}",
        "{string.format('%d', 'a')}",
        "{pairs(nil)}",
        "{string.find(nil, 'a')}",
    ),
    *("math.floor(7.5) + math.max(1, 2)", "math.random(4, 4)", "table.concat({1, 'b'}, ',')"),
    "(function(t) table.insert(t, 1, 5) table.insert(t, 0) table.sort(t) return t end)({3, 4})",
    "(function(t) return {table.remove(t, 1), table.remove(t), t, table.remove({})} end)({1,2,3})",
    "(function(t) table.sort(t, function(a, b) return a > b end) return t end)({1, 3, 2})",
]


class Connection:
    """A client that returns each reply as the bytes that the server sent."""

    def __init__(self, stream: socket.socket) -> None:
        stream.settimeout(60)
        self.file = stream.makefile("rwb")
        stream.close()

    def execute_pipeline(self, commands: list[Command]) -> list[bytes]:
        """Send all commands at once, and return their replies."""
        for command in commands:
            self.file.write(b"*%d\r\n" % len(command))
            self.file.writelines(b"$%d\r\n%s\r\n" % (len(part), part) for part in command)
        self.file.flush()
        return [self.read_reply() for _ in commands]

    def read_reply(self) -> bytes:
        """Read one reply."""
        line = self.file.readline()
        assert line, "the server closed the connection"
        if line.startswith(b"$") and line != b"$-1\r\n":
            return line + self.file.read(int(line[1:]) + 2)
        if line[:1] in b"*%":
            count = int(line[1:]) * (2 if line.startswith(b"%") else 1)
            return line + b"".join(self.read_reply() for _ in range(count))
        return line

    def scan_keys(self, options: Command) -> set[bytes]:
        """Return the keys of a whole iteration. No key may contain a line break."""
        cursor, keys = b"0", set()
        while True:
            lines = self.execute_pipeline([[b"SCAN", cursor, *options]])[0].split(b"\r\n")
            cursor = lines[2]
            keys.update(lines[5::2])
            if cursor == b"0":
                return keys


class CommandGenerator:
    """Generates commands on a few keys and values, so that conditions often hold."""

    def __init__(self, seed: int, prefix: str) -> None:
        self.random = random.Random(seed)
        self.keys = [prefix.encode() + suffix for suffix in (b"a", b"b", b"c", b"\xff\r\n", b" ")]
        key, value, integer = self.choose_key, self.choose_value, self.choose_integer
        self.writes: dict[bytes, Callable[[], Command]] = {
            b"set": lambda: [key(), value(), *self.choose_set_options()],
            b"setnx": lambda: [key(), value()],
            b"getset": lambda: [key(), value()],
            b"del": self.choose_keys,
            b"unlink": self.choose_keys,
            b"mset": self.choose_pairs,
            b"msetnx": self.choose_pairs,
            b"setex": lambda: [key(), self.choose_time(b"EX"), value()],
            b"psetex": lambda: [key(), self.choose_time(b"PX"), value()],
            b"getex": lambda: [key(), *self.choose_getex_options()],
            b"getdel": lambda: [key()],
            b"expire": lambda: self.choose_expire_arguments(b"EX"),
            b"pexpire": lambda: self.choose_expire_arguments(b"PX"),
            b"expireat": lambda: self.choose_expire_arguments(b"EXAT"),
            b"pexpireat": lambda: self.choose_expire_arguments(b"PXAT"),
            b"persist": lambda: [key()],
            b"delifeq": lambda: [key(), value()],
            b"delex": lambda: [key(), *self.random.choice([[], [b"IFEQ", value()], [b"ifeq"]])],
            b"incr": lambda: [key()],
            b"decr": lambda: [key()],
            b"incrby": lambda: [key(), integer()],
            b"decrby": lambda: [key(), integer()],
            b"increx": lambda: [key(), *self.choose_increx_options()],
        }
        self.others: dict[bytes, Callable[[], Command]] = {
            **dict.fromkeys([b"get", b"strlen", b"type"], lambda: [key()]),
            **dict.fromkeys([b"ttl", b"pttl", b"expiretime", b"pexpiretime"], lambda: [key()]),
            **dict.fromkeys([b"mget", b"exists"], self.choose_keys),
            b"ping": lambda: [value() for _ in range(self.random.randrange(3))],
            b"echo": lambda: [value()],
            b"select": lambda: [self.random.choice([b"0", b"99", b"x"])],
            # Redis validates a name only up to its first NUL byte. epochkv validates all of it.
            b"client": lambda: self.random.choice(
                [[b"GETNAME"], [b"SETNAME", value().replace(b"\0", b"")]]
            ),
        }

    def choose_key(self) -> bytes:
        """Return one of the keys."""
        return self.random.choice(self.keys)

    def choose_keys(self) -> Command:
        """Return one to three keys, which may repeat."""
        return self.random.choices(self.keys, k=self.random.randint(1, 3))

    def choose_pairs(self) -> Command:
        """Return keys and values, and sometimes a key without a value."""
        pairs = [part for key in self.choose_keys() for part in (key, self.choose_value())]
        return [*pairs, self.choose_key()] if self.random.random() < 0.05 else pairs

    def choose_time(self, unit: bytes, invalid_fraction: float = 0.2) -> bytes:
        """Return a time for the option `unit` that is far in the future, past or invalid."""
        if self.random.random() < invalid_fraction:
            past_times = [b"1"] if unit.endswith(b"AT") else []
            return self.random.choice([b"0", b"-1", b"x", b"%d" % -(2**63), *past_times])
        time_s = self.random.randrange(1, 10**5) * 10**4 + (4 * 10**9 if b"AT" in unit else 0)
        return b"%d" % (time_s * 1000 if unit.startswith(b"P") else time_s)

    def choose_time_option(self, invalid_fraction: float = 0.2) -> Command:
        """Return EX, PX, EXAT or PXAT, and its time."""
        unit = self.random.choice([b"EX", b"PX", b"EXAT", b"PXAT"])
        return [unit, self.choose_time(unit, invalid_fraction)]

    def choose_getex_options(self) -> Command:
        """Return options of GETEX. Redis does not check their time if the key is missing."""
        options = [self.choose_time_option(0), self.choose_time_option(0), [b"PERSIST"], [b"NX"]]
        chosen = self.random.choices(options, k=self.random.choice([0, 1, 1, 1, 2]))
        return [part for option in chosen for part in option]

    def choose_expire_arguments(self, unit: bytes) -> Command:
        """Return the arguments of EXPIRE or a relative, also with conflicting options."""
        names = [b"NX", b"xx", b"GT", b"LT", b"XX", b"OTHER"]
        options = self.random.choices(names, k=self.random.randrange(3))
        return [self.choose_key(), self.choose_time(unit), *options]

    def choose_integer(self) -> bytes:
        """Return an integer argument, which is sometimes malformed."""
        if self.random.random() < 0.05:
            return self.random.choice(NON_INTEGERS)
        return b"%d" % self.random.choice(INTEGERS)

    def choose_value(self) -> bytes:
        """Return a value, most often a small integer."""
        values = [b"1", b"2", self.choose_integer(), self.random.choice(NON_INTEGERS)]
        return self.random.choice(values)

    def choose_set_options(self) -> Command:
        """Return options of SET in any order, also conflicting and unknown ones."""
        options = [[b"NX"], [b"xx"], [b"GET"], [b"get"], [b"IFEQ", self.choose_value()], [b"OTHER"]]
        options += [self.choose_time_option(), self.choose_time_option(), [b"KEEPTTL"]]
        chosen = self.random.choices(options, k=self.random.randrange(4))
        # Redis 8.8 ignores IFEQ when NX or XX follows it. epochkv refuses both orders.
        chosen.sort(key=lambda option: option[0] == b"IFEQ")
        return [part for option in chosen for part in option]

    def choose_increx_options(self) -> Command:
        """Return options of INCREX in any order, and sometimes a repeated or unknown one."""
        names = self.random.sample([b"BYINT", b"LBOUND", b"ubound"], k=self.random.randrange(4))
        options = [part for name in names for part in (name, self.choose_integer())]
        if self.random.random() < 0.05:
            options = self.random.choice([[b"OTHER"], [b"LBOUND", b"0", b"LBOUND", b"0"]]) + options
        return options

    def generate_command(self) -> Command:
        """Return a command, sometimes with too few arguments or under ONCE."""
        generators = self.writes if self.random.random() < 0.7 else self.others
        name = self.random.choice(list(generators))
        command = [self.random.choice([name, name.upper()]), *generators[name]()]
        if self.random.random() < 0.02 and name != b"delifeq":
            return command[:1]
        if name in self.writes and self.random.random() < 0.3:
            return [b"ONCE", self.random.randbytes(12), *command]
        return command

    def generate_transaction(self) -> list[Command]:
        """Return MULTI and its commands, sometimes after WATCH and commands that can abort it."""
        commands: list[Command] = []
        for _ in range(self.random.choice([0, 0, 1, 2])):
            commands += [[b"WATCH", *self.choose_keys()], self.generate_command()]
        if self.random.random() < 0.1:
            commands.append(self.random.choice([[b"UNWATCH"], [b"EXEC"], [b"DISCARD"], [b"WATCH"]]))
        commands.append([b"MULTI"])
        count = self.random.choice([0, 1, 3, 10])
        for _ in range(count):
            command = self.generate_command()
            command = command[2:] if command[0] == b"ONCE" else command
            name = command[0].lower()
            # epochkv refuses these inside MULTI.
            if name in (b"select", b"client") or (name == b"msetnx" and count > 1):
                command = self.random.choice([[b"UNWATCH"], [b"MULTI"], [b"WATCH", b"key"]])
            commands.append(command)
        ends = [[b"EXEC"], [b"ONCE", self.random.randbytes(12), b"EXEC"], [b"DISCARD"]]
        return commands + self.random.choices([*ends, [b"EXEC", b"1"]], [10, 5, 1, 1])

    def generate_script(self) -> Command:
        """Return a script that runs up to five commands, sometimes by its hash or under ONCE."""
        arguments: Command = []
        for _ in range(self.random.choice([1, 2, 5])):
            command = self.generate_command()
            command = translate_for_redis(command)
            # Lua numbers have 53 bits, and Redis converts a larger one by undefined behavior.
            is_large = command[0].lower()[:4] in (b"incr", b"decr")
            if command[0].lower() in (b"select", b"client", b"ping") or is_large:
                command = [b"INCRBY", self.keys[0] + b"/counter", self.choose_value()[:3]]
            arguments += [b"%d" % len(command), *command]
        source = COMMAND_SCRIPT % self.random.choice([b"call", b"pcall"])
        name = self.random.choice([b"EVAL", b"EVALSHA"] * 4 + [b"EVAL_RO", b"EVALSHA_RO"])
        script = hashlib.sha1(source).hexdigest().encode() if b"SHA" in name else source
        keys = [*self.keys, self.keys[0] + b"/counter"]
        command = [name, script, b"%d" % len(keys), *keys, *arguments]
        if not name.endswith(b"_RO") and self.random.random() < 0.3:
            return [b"ONCE", self.random.randbytes(12), *command]
        return command

    def generate_pipeline(self) -> list[Command]:
        """Return 1 to 100 commands or transactions, and then reads of every key."""
        commands: list[Command] = []
        for _ in range(self.random.choice([1, 5, 100])):
            is_transaction = self.random.random() < 0.1
            commands += self.generate_transaction() if is_transaction else [self.generate_command()]
        return commands + [[name, key] for key in self.keys for name in (b"GET", b"PEXPIRETIME")]


def is_same_reply(actual: bytes, expected: bytes) -> bool:
    """Return whether two replies have the same bytes, apart from small differences of deadlines."""

    def is_same_line(actual_line: bytes, expected_line: bytes) -> bool:
        if (
            actual_line[:1] == expected_line[:1] == b":"
            and int(expected_line[1:]) in DEADLINE_RANGE
        ):
            return abs(int(actual_line[1:]) - int(expected_line[1:])) <= MAX_DEADLINE_DIFFERENCE
        return actual_line == expected_line

    actual_lines, expected_lines = actual.split(b"\r\n"), expected.split(b"\r\n")
    return len(actual_lines) == len(expected_lines) and all(
        map(is_same_line, actual_lines, expected_lines)
    )


def translate_for_redis(command: Command) -> Command:
    """Return the Redis 8.8 equivalent of a command that only epochkv or Valkey has."""
    match command[0].lower():
        case b"once":
            return translate_for_redis(command[2:])
        case b"delifeq":
            return [b"DELEX", command[1], b"IFEQ", command[2]]
        case _:
            return command


@pytest.fixture
def subject(port: int) -> Iterator[Connection]:
    """Yield a connection to epochkv."""
    connection = Connection(socket.create_connection(("127.0.0.1", port)))
    with connection.file:
        yield connection


@pytest.fixture
def reference(reference_socket_path: str) -> Iterator[Connection]:
    """Yield a connection to Redis 8.8."""
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(reference_socket_path)
    connection = Connection(stream)
    with connection.file:
        assert b"redis_version:8.8." in connection.execute_pipeline([[b"INFO", b"server"]])[0]
        yield connection


@pytest.mark.parametrize("protocol", [b"2", b"3"])
@pytest.mark.parametrize("seed", range(5))
def test_replies_are_equal(
    subject: Connection, reference: Connection, prefix: str, seed: int, protocol: bytes
) -> None:
    """Pipelines of 1 to 100 commands give the same replies, so each key keeps its order."""
    generator = CommandGenerator(seed * 10 + int(protocol), prefix)
    for connection in (subject, reference):
        connection.execute_pipeline([[b"HELLO", protocol]])
    for _ in range(100):
        commands = generator.generate_pipeline()
        expected = reference.execute_pipeline([translate_for_redis(item) for item in commands])
        actual = subject.execute_pipeline(commands)
        for index, replies in enumerate(zip(actual, expected, strict=True)):
            assert is_same_reply(*replies), (replies, commands[max(index - 15, 0) : index + 1])


def assert_same_script_replies(
    subject: Connection, reference: Connection, commands: list[Command]
) -> None:
    """Compare the replies to `commands`. Only Redis adds the line number to a script's error."""
    expected = reference.execute_pipeline([translate_for_redis(item) for item in commands])
    actual = subject.execute_pipeline(commands)
    for command, reply, expected_reply in zip(commands, actual, expected, strict=True):
        expected_reply = re.sub(rb", on @user_script:\d+\.", b"", expected_reply)
        assert is_same_reply(reply, expected_reply), (reply, expected_reply, command)


@pytest.mark.parametrize("protocol", [b"2", b"3"])
def test_commands_in_scripts_are_equal(
    subject: Connection, reference: Connection, prefix: str, protocol: bytes
) -> None:
    """Scripts keep their order among each other and among plain commands on their keys."""
    generator = CommandGenerator(int(protocol), prefix)
    for connection in (subject, reference):
        connection.execute_pipeline([[b"HELLO", protocol]])
    loads = [[b"SCRIPT", b"LOAD", COMMAND_SCRIPT % name] for name in (b"call", b"pcall")]
    for _ in range(40):
        choices = [generator.generate_script] * 4 + [generator.generate_command]
        commands = [generate() for generate in generator.random.choices(choices, k=25)]
        reads = [[name, key] for key in generator.keys for name in (b"GET", b"PEXPIRETIME")]
        assert_same_script_replies(subject, reference, loads + commands + reads)


def test_lua_values_are_equal(subject: Connection, reference: Connection) -> None:
    """Results, errors and the replaced library functions are those of Redis."""
    commands = [[b"EVAL", f"return {text}".encode(), b"0", b"x"] for text in LUA_EXPRESSIONS]
    assert_same_script_replies(subject, reference, commands)


def test_lua_patterns_are_equal(subject: Connection, reference: Connection) -> None:
    """The node has its own matcher."""
    generator = random.Random(0)
    commands = []
    for _ in range(3000):
        text = bytes(generator.choices(b"aaabbc1(). ]", k=generator.randrange(10)))
        pattern = b"".join(generator.choices(PATTERN_TOKENS, k=generator.randrange(5)))
        pattern = generator.choice([b"%s"] * 9 + [b"(.)%s%%1"]) % pattern
        start = b"%d" % generator.choice([1, 1, 1, 3, -2, 0, 20, -20])
        commands.append([b"EVAL", PATTERN_SCRIPT, b"0", text, pattern, start])
    assert_same_script_replies(subject, reference, commands)


def test_script_cache_is_equal(subject: Connection, reference: Connection) -> None:
    """SCRIPT and the arguments of EVAL have the replies of Redis."""
    digest, invalid_digest = (hashlib.sha1(text).hexdigest() for text in (b"return(1)", b"("))
    for line in [
        *("SCRIPT FLUSH", f"EVALSHA {digest} 0", "SCRIPT LOAD return(1)", "SCRIPT LOAD ("),
        *(f"EVALSHA {digest.upper()} 0", f"SCRIPT EXISTS {digest} {invalid_digest} x"),
        *("SCRIPT FLUSH ASYNC", f"SCRIPT EXISTS {digest}", "EVAL return(1) 0"),
        *(f"EVALSHA_RO {digest} 0", "SCRIPT FLUSH x", "SCRIPT LOAD", "SCRIPT EXISTS", "SCRIPT"),
        *("EVAL return(1) 1", "EVAL return(1) -1", "EVAL return(1) x", "EVAL return(1)"),
    ]:
        assert_same_script_replies(subject, reference, [line.encode().split()])


def test_deadlines_are_rounded_as_in_redis(
    subject: Connection, reference: Connection, prefix: str
) -> None:
    """The random commands tolerate a difference of deadlines, which these do not have."""
    key = prefix.encode()
    commands = [[b"SET", key, b"1", b"EX", b"100"], [b"TTL", key]]
    for time_ms in (4102444800000, 4102444800499, 4102444800500):
        commands += [
            [b"PEXPIREAT", key, b"%d" % time_ms],
            [b"EXPIRETIME", key],
            [b"PEXPIRETIME", key],
        ]
        commands += [[b"PEXPIREAT", key, b"%d" % time_ms, option] for option in (b"GT", b"LT")]
    assert subject.execute_pipeline(commands) == reference.execute_pipeline(commands)


def test_scan_returns_same_keys(subject: Connection, reference: Connection, prefix: str) -> None:
    """Every pattern, page size and type selects the same keys."""
    generator = random.Random(0)
    suffixes = [bytes(generator.choices(b"abc*].\xff", k=size)) for size in [1, 2, 3, 4] * 50]
    for connection in (subject, reference):
        connection.execute_pipeline([[b"SET", prefix.encode() + key, b"1"] for key in suffixes])
    match_count = 0
    for _ in range(300):
        glob = b"".join(generator.choices(GLOB_TOKENS, k=generator.randint(1, 4)))
        options = [b"MATCH", prefix.encode() + glob]
        options += generator.choice([[], [b"COUNT", b"7"], [b"TYPE", b"string"], [b"TYPE", b"set"]])
        expected = reference.scan_keys(options)
        assert subject.scan_keys(options) == expected, options
        match_count += len(expected)
    assert match_count > 1000


def test_every_supported_command_is_covered(subject: Connection) -> None:
    """A command that the server gains must also be added to the generator."""
    supported = set(subject.execute_pipeline([[b"COMMAND", b"LIST"]])[0].split(b"\r\n")[2::2])
    generator = CommandGenerator(0, "")
    generated = {b"once", *generator.writes, *generator.others, *TRANSACTION_COMMANDS}
    assert supported == generated | SCRIPT_COMMANDS | COMMANDS_WITH_OTHER_TESTS
