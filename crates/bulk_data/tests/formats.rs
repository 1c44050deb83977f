//! The text formats: exact round trips, files as spreadsheets save them, and error messages.

use std::io::Cursor;

use epochkv_bulk_data::format::{Charset, Format, FormatError, Record};
use proptest::prelude::*;

type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

fn read_records(format: Format, content: &[u8]) -> Result<Vec<Record>, FormatError> {
    format.read_records(Cursor::new(content.to_vec()), None)?.collect()
}

fn read_pairs(format: Format, content: &[u8]) -> Pairs {
    let records = read_records(format, content).unwrap();
    records.into_iter().map(|record| (record.key.into(), record.value.into())).collect()
}

fn write_pairs(format: Format, pairs: &Pairs) -> Vec<u8> {
    let mut output = format.get_header();
    format.write_records(pairs.iter().map(|(k, v)| (&k[..], &v[..])), &mut output).unwrap();
    output
}

fn create_pairs(pairs: &[(&str, &str)]) -> Pairs {
    pairs.iter().map(|&(key, value)| (key.into(), value.into())).collect()
}

fn generate_field(min_size: usize) -> impl Strategy<Value = Vec<u8>> {
    let text = prop::sample::select(" \t\r\n\",;%=-@k5é\u{feff}\u{a0}".chars().collect::<Vec<_>>());
    prop_oneof![
        prop::collection::vec(any::<u8>(), min_size..12),
        prop::collection::vec(text, min_size..6).prop_map(|c| String::from_iter(c).into_bytes()),
    ]
}

proptest! {
    #[test]
    fn both_formats_are_lossless(
        pairs in prop::collection::vec((generate_field(1), generate_field(0)), 0..20)
    ) {
        for format in [Format::Csv, Format::JsonLines] {
            prop_assert_eq!(&read_pairs(format, &write_pairs(format, &pairs)), &pairs);
        }
    }
}

#[test]
fn csv_export_escapes_formulas_but_not_negative_counters() {
    let pairs = create_pairs(&[("a", "=1+1"), ("@b", "x"), ("c", "x;-A1"), ("d", "-5")]);
    let expected =
        "key,value,encoding\na,%3D1%2B1,percent\n%40b,x,percent\nc,x;%2DA1,percent\nd,-5,\n";
    assert_eq!(String::from_utf8(write_pairs(Format::Csv, &pairs)).unwrap(), expected);
}

#[test]
fn csv_export_escapes_a_formula_that_starts_with_an_integer() {
    for pair in [("a", "+1\n*SUM(B2:B9)"), ("a", "-1,5*A1"), ("a", "x;-1,5*A1"), ("-1", "5*A1")] {
        let output = write_pairs(Format::Csv, &create_pairs(&[pair]));
        assert!(output.ends_with(b",percent\n"), "{}", output.escape_ascii());
    }
}

#[test]
fn header_of_a_concatenated_csv_file_is_an_error() {
    let headers = [
        ("\"key\",\"value\"", "\u{feff}\"key\",\"value\""),
        ("key,value", "Key, Value"),
        ("key,value", "value,key"),
        ("key\u{a0},value", "key\u{a0},value"),
        ("key,value,encoding", "value,key,"),
        ("key,value,note", "value,key,comment"),
        ("key,value,encoding", "value,key"),
        ("key,value,encoding", "value,key,encoding"),
    ];
    for (first, second) in headers {
        let content = format!("{first}\na,1\n{second}\n2,b\n");
        let error = read_records(Format::Csv, content.as_bytes()).unwrap_err().to_string();
        assert!(error.contains("line 3: the row repeats the header"), "{content:?}: {error}");
    }
    let pairs = create_pairs(&[("key", "value"), ("value", "key"), ("\"Value\"", "key ")]);
    let earlier_export = b"key,value,encoding\nkey,value,\n";
    assert_eq!(read_pairs(Format::Csv, earlier_export), pairs[..1]);
    assert_eq!(read_pairs(Format::Csv, &write_pairs(Format::Csv, &pairs)), pairs);
}

#[test]
fn spreadsheet_csv_gives_the_same_records_as_a_clean_file() {
    let expected = create_pairs(&[("cap/1", "5000"), ("São", "a,b")]);
    let utf16 = "\u{feff}key\tvalue\r\ncap/1\t5000\r\nSão\ta,b\r\n".encode_utf16();
    let files: [Vec<u8>; 7] = [
        "key,value\ncap/1,5000\nSão,\"a,b\"".into(),
        "\u{feff}Key;VALUE\r\ncap/1;5000\r\n;\r\n\r\nSão;a,b\r\n".into(),
        "Capacity, by voyage;;\n;;\nkey;value;\ncap/1;5000;\nSão;a,b;\n".into(),
        "sep=;\nnote;value;key\nx;5000;cap/1\n;a,b;São\n".into(),
        "key ; value\ncap/1 ; 5000\nSão ; a,b\n".into(),
        "key,value\rcap/1,5000\rSão,\"a,b\"\r".into(),
        utf16.flat_map(u16::to_le_bytes).collect(),
    ];
    for file in files {
        assert_eq!(read_pairs(Format::Csv, &file), expected, "{}", file.escape_ascii());
    }
}

#[test]
fn charset_decodes_a_legacy_file() {
    let input = Cursor::new(b"key,value\nS\xE3o,1\n");
    let mut records = Format::Csv.read_records(input, Charset::for_label(b"latin1")).unwrap();
    assert_eq!(records.next().unwrap().unwrap().key, "São");
}

#[test]
fn json_values_that_are_not_strings_keep_their_text() {
    let content =
        b"{\"key\":7,\"value\":9007199254740993}\r\n\n{\"value\":{\"a\":1},\"key\":\"b\"}";
    let expected = create_pairs(&[("7", "9007199254740993"), ("b", "{\"a\":1}")]);
    assert_eq!(read_pairs(Format::JsonLines, content), expected);
}

#[test]
fn byte_order_mark_after_the_header_is_part_of_a_key_only_if_quoted_or_encoded() {
    let error = read_records(Format::Csv, "key,value\n\u{feff}a,1\n".as_bytes()).unwrap_err();
    assert!(
        error.to_string().starts_with("line 2: the row starts with a byte order mark"),
        "{error}"
    );
    let expected = create_pairs(&[("\u{feff}a", "1")]);
    assert_eq!(read_pairs(Format::Csv, "key,value\n\"\u{feff}a\",1\n".as_bytes()), expected);
    assert_eq!(read_pairs(Format::Csv, &write_pairs(Format::Csv, &expected)), expected);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let long_key = format!("key,value\n{},1\n", "k".repeat(4097));
    let cases: [(Format, &[u8], &str); 13] = [
        (Format::Csv, b"\x1f\x8b\x08\0\0\0", "expected CSV text, found binary data"),
        (Format::Csv, b"PK\x03\x04\x14\0", "expected CSV text, found binary data"),
        (Format::Csv, b"a,1\nb,2\n", "line 1: expected a header row"),
        (Format::Csv, b"key,value\r\na,1\r\n\r\nb,2,3\r\n", "line 4: field_count 3"),
        (Format::Csv, b"key,value\na,\"1\n2\"\nb\n", "line 4: field_count 1"),
        (Format::Csv, b"key,value\ra,1\r,2\r", "line 3: the key is empty"),
        (Format::Csv, b"key,value\na,\"1\nb,2\n", "line 2: a quoted field has no closing quote"),
        (Format::Csv, b"key,value\nS\xE3o,1\n", "line 2: byte 0xE3 is not valid UTF-8"),
        (Format::Csv, b"key,value,encoding\na,1,hex\n", "line 2: encoding \"hex\""),
        (Format::Csv, long_key.as_bytes(), "line 2: key_size 4097 exceeds max_key_size 4096"),
        (Format::JsonLines, b"\n{\"key\":\"a\"}\n", "line 2: missing field `value`"),
        (Format::JsonLines, b"{\"key\":\"a\",\"value\":null}", "line 1: the value is null"),
        (Format::JsonLines, b"[\"a\",\"b\"]", "line 1: expected one JSON object per line"),
    ];
    for (format, content, expected) in cases {
        let message = read_records(format, content).unwrap_err().to_string();
        assert!(message.starts_with(expected), "expected {expected:?}, found {message:?}");
    }
}

#[test]
fn ambiguous_input_is_an_error_with_its_line() {
    let unpaired = "\u{feff}key,value\na,".encode_utf16().chain([0xD800, 0x31]);
    let unpaired: Vec<_> = unpaired.flat_map(u16::to_le_bytes).collect();
    let cases: [(Format, &[u8], &str); 10] = [
        (
            Format::Csv,
            b"key,value\na,\"Ever Given\" at berth 4\n",
            "line 2: \" at berth 4\" follows",
        ),
        (Format::Csv, b"key,value\r\na,1\r\n\"b\"c,2", "line 3: \"c\" follows"),
        (Format::Csv, b"key,value\na,\"1\" \n", "line 2: \" \" follows"),
        (Format::Csv, b"key,value,note\na,1,\"x\nb,2,\"y\nc,3,\n", "line 2: \"y\" follows"),
        (
            Format::Csv,
            b"key,value\na,1\n\xEF\xBB\xBFkey,value\n",
            "line 3: the row repeats the header",
        ),
        (
            Format::Csv,
            b"Title\nkey,value,Value\na,1,2\n",
            "line 2: the header has several \"value\"",
        ),
        (Format::Csv, b"key,value,value_encoding\na,AA==,base64\n", "line 1: CSV has no"),
        (
            Format::Csv,
            &unpaired,
            "line 2: the record has U+FFFD or bytes that are not valid UTF-16LE",
        ),
        (
            Format::JsonLines,
            br#"{"key":"a","value":"AA==","encoding":"base64"}"#,
            "line 1: the field",
        ),
        (
            Format::JsonLines,
            b"{\"key\":1,\"value\":1}\r{}",
            "line 1: trailing characters at column 21; a line must end",
        ),
    ];
    let messages = cases.map(|(format, content, expected)| {
        (read_records(format, content).err().map(|error| error.to_string()), expected)
    });
    let is_unexpected = |(message, expected): &&(Option<String>, &str)| {
        !message.as_ref().is_some_and(|message| message.starts_with(expected))
    };
    assert_eq!(messages.iter().filter(is_unexpected).collect::<Vec<_>>(), Vec::<&_>::new());
}

#[test]
fn quotes_keep_the_bytes_of_a_field() {
    let content = b"key ;value\n\" a \" ;\"\"\"b\"\" \"  \nc ;6\" pipe \n";
    let expected = create_pairs(&[(" a ", "\"b\" "), ("c", "6\" pipe")]);
    assert_eq!(read_pairs(Format::Csv, content), expected);
}

proptest! {
    /// The field is taken as typed, or is the quoted form of the imported value, or is an error.
    #[test]
    fn csv_field_is_never_misread(field in "[\"a ]{1,8}") {
        if let Ok(records) = read_records(Format::Csv, format!("key,value\nk,{field}\n").as_bytes()) {
            let value = str::from_utf8(&records[0].value).unwrap();
            let quoted = format!("\"{}\"", value.replace('"', "\"\""));
            prop_assert!(field == value || field == quoted);
        }
    }
}

#[test]
fn utf8_byte_order_mark_overrides_the_charset() {
    let input = Cursor::new("\u{feff}key,value\nSão,1\n");
    let mut records = Format::Csv.read_records(input, Charset::for_label(b"latin1")).unwrap();
    assert_eq!(records.next().unwrap().unwrap().key, "São");
}

#[test]
fn record_above_the_header_is_an_error() {
    let error = read_records(Format::Csv, b"Title,\na,1\nb,2\nkey,value\nv,3\n").unwrap_err();
    let expected = "line 2: the row has a key and a value, but precedes the header on line 4";
    assert!(error.to_string().starts_with(expected), "{error}");
}

#[test]
fn truncated_export_gives_only_whole_records_or_an_error() {
    let pairs = create_pairs(&[("a", "5000"), ("b", "=1+1"), ("c", "x,y")]);
    for format in [Format::Csv, Format::JsonLines] {
        let content = write_pairs(format, &pairs);
        for size in 0..content.len() {
            if read_records(format, &content[..size]).is_ok() {
                assert!(pairs.starts_with(&read_pairs(format, &content[..size])), "size {size}");
            }
        }
    }
    for line_end in ["\n", "\r\n", "\r"] {
        let content = format!("key,value,encoding{line_end}a,5000{line_end}");
        assert_eq!(read_pairs(Format::Csv, content.as_bytes()), pairs[..1]);
    }
}
