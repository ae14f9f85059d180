#include "event.h"

#include "times.h"

static const char *const NAMES[FIELDS] = {
    "id", "advertiser", "campaign", "user", "ip", "user_agent", "publisher", "server", "", "type", "time",
};
static const char *const KINDS[] = {
    [JSON_DECIMAL] = "a number with a fraction or exponent",
    [JSON_BOOLEAN] = "true or false",
    [JSON_NESTED] = "an array or object",
};

#define REQUIRED (1 << ID | 1 << TYPE | 1 << ADVERTISER | 1 << CAMPAIGN | 1 << TIME)
#define SHORT_TEXT 256
#define QUOTED_BYTES 48
/* Most values are no longer than this, and copying a fixed size takes no call and no branch. */
#define LONGEST_USUAL 128
static const size_t USUAL_BYTES[EXTRA] = {48, 48, 48, 48, 48, LONGEST_USUAL, 32, 32};

typedef struct {
    JsonValue values[FIELDS];
    /* Sets of fields. One that is null or empty is not present. */
    unsigned present, repeated;
} Event;

Outcome reject(Decoder *decoder, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(decoder->reason, sizeof decoder->reason, format, arguments);
    va_end(arguments);
    return EVENT_REJECTED;
}

static Outcome reject_value(Decoder *decoder, const Event *event, int field, const char *problem) {
    const JsonValue *value = &event->values[field];
    const char *quote = value->kind == JSON_STRING ? "\"" : "", *more = value->text.size > QUOTED_BYTES ? "..." : "";
    int shown = (int)Py_MIN(value->text.size, QUOTED_BYTES);
    return reject(decoder, "%s %s%.*s%s%s %s", NAMES[field], quote, shown, value->text.at, more, quote, problem);
}

/* A value that should be short, unescaped and NUL-terminated. Empty if it is too long to mean anything. */
static Slice short_text(const JsonValue *value, uint8_t out[SHORT_TEXT]) {
    uint8_t *end = value->text.size < SHORT_TEXT ? json_unescape(value, out) : out;
    *end = 0;
    return (Slice){out, (size_t)(end - out)};
}

static inline int field_named(Slice name) {
    if (slices_equal(name, SLICE("id"))) return ID;
    if (slices_equal(name, SLICE("ip"))) return IP;
    if (slices_equal(name, SLICE("type"))) return TYPE;
    if (slices_equal(name, SLICE("time"))) return TIME;
    if (slices_equal(name, SLICE("user"))) return USER;
    if (slices_equal(name, SLICE("server"))) return SERVER;
    if (slices_equal(name, SLICE("campaign"))) return CAMPAIGN;
    if (slices_equal(name, SLICE("publisher"))) return PUBLISHER;
    if (slices_equal(name, SLICE("advertiser"))) return ADVERTISER;
    if (slices_equal(name, SLICE("user_agent"))) return USER_AGENT;
    return EXTRA;
}

/* Keeps a member as it was sent, but on one line. Line breaks can only lie between its tokens. */
static bool keep_unknown(Buffer *extra, const uint8_t *start, const uint8_t *end) {
    size_t size = (size_t)(end - start);
    uint8_t *out = buffer_reserve(extra, size + 1);
    if (!out) return false;
    *out++ = extra->size ? ',' : '{';
    for (size_t i = 0; i < size; i++) out[i] = Py_MAX(start[i], ' ');
    extra->size += size + 1;
    return true;
}

static inline bool joint_is_at(const Joint *joint, const uint8_t *at, const Json *json) {
    if (json->readable - at < VECTOR) return false;
    size_t alike = (size_t)__builtin_ctz(~byte_lanes(load_bytes(at) == load_bytes(joint->text)));
    return joint->size - 1 < alike && joint->size <= (size_t)(json->end - at);
}

/* Reads up to the next value. Returns false if there is none, having read the object's end or set `error`. */
static __attribute__((noinline)) bool read_joint(Json *json, bool first, Joint *joint) {
    const uint8_t *start = json->at;
    json->at += first;
    if (first ? json_take(json, '}') : !json_take(json, ',')) {
        if (!first) json_close(json, '}');
        return false;
    }
    JsonValue name;
    uint8_t unescaped[SHORT_TEXT];
    if (!json_name(json, &name)) return false;
    json_peek(json);
    joint->field = field_named(name.escaped ? short_text(&name, unescaped) : name.text);
    joint->name = (size_t)(name.text.at - 1 - start);
    bool keep = json->at - start <= VECTOR && json->readable - start >= VECTOR && !json->flaw;
    joint->size = keep ? (size_t)(json->at - start) : 0;
    if (keep) memcpy(joint->text, start, VECTOR);
    return true;
}

/* `json_value`, from `at`. Returns the value's end, or NULL. The usual values are read without a call. */
static ALWAYS_INLINE const uint8_t *read_value(Json *json, const uint8_t *at, JsonValue *value, int depth) {
    if (at < json->end && *at == '"') {
        const uint8_t *stop = json_skip_plain(at + 1, json->readable);
        if (stop < json->end && *stop == '"') {
            *value = (JsonValue){{at + 1, (size_t)(stop - at - 1)}, JSON_STRING};
            return stop + 1;
        }
    } else if (at < json->end && *at >= '1' && *at <= '9') {
        const uint8_t *stop = json_skip_digits(at, json->readable);
        if (stop < json->end && (*stop == ',' || *stop == '}')) {
            *value = (JsonValue){{at, (size_t)(stop - at)}, JSON_INTEGER};
            return stop;
        }
    }
    json->at = at;
    return json_value(json, value, depth) ? json->at : NULL;
}

static Outcome read_members(Decoder *decoder, Json *json, Event *event) {
    const uint8_t *start = json->at, *at = start;
    unsigned seen = 0, present = 0, repeated = 0, unknown = 0;
    decoder->extra.size = 0;
    for (Joint *joint = &decoder->joints[EXTRA];;) {
        const uint8_t *member = at;
        if (joint_is_at(joint, at, json)) {
            at += joint->size;
        } else if (at < json->end && *at == '}') {
            json->at = at + 1;
            break;
        } else {
            json->at = at;
            if (!read_joint(json, at == start, joint)) break;
            at = json->at;
        }
        int field = joint->field;
        JsonValue *value = &event->values[field];
        if (!(at = read_value(json, at, value, decoder->nesting - 1))) break;
        if (field != EXTRA) {
            repeated |= seen & 1u << field;
            seen |= 1u << field;
            present |= (unsigned)(value->kind != JSON_NULL && value->text.size) << field;
            joint = &decoder->joints[field];
        } else {
            if (at - start <= decoder->event_bytes && !keep_unknown(&decoder->extra, member + joint->name, at))
                return EVENT_FAILED;
            joint = &decoder->joints[FIELDS + unknown++ % UNKNOWN_JOINTS];
        }
    }
    event->present = present;
    event->repeated = repeated;
    return json->error ? EVENT_MALFORMED : EVENT_ACCEPTED;
}

PyObject *admit_types(Decoder *decoder, PyObject *names) {
    if (!PyBytes_Check(names) || slice_of(names).size > sizeof decoder->added)
        return PyErr_Format(PyExc_ValueError, "a row can't hold these types");
    memcpy(decoder->added, slice_of(names).at, slice_of(names).size);
    Py_RETURN_NONE;
}

/* The number of an added type, or -1 once the event has been rejected. */
static __attribute__((noinline)) int added_type(Decoder *decoder, const Event *event, Slice name) {
    for (size_t i = 0; i < Py_ARRAY_LENGTH(decoder->added) && decoder->added[i].size; i++)
        if (slices_equal(name, (Slice){decoder->added[i].name, decoder->added[i].size})) return FIRST_ADDED + (int)i;
    reject_value(decoder, event, TYPE,
                 decoder->added[0].size ? "is unknown; send \"impression\", \"click\" or a type that has been added"
                                        : "is unknown; send \"impression\" or \"click\"");
    return -1;
}

static Outcome write_row(Decoder *decoder, const Event *event, const uint8_t *readable, uint8_t *row, Buffer *rows) {
    uint8_t scratch[SHORT_TEXT];
    const JsonValue *values = event->values;
    Slice type = values[TYPE].escaped ? short_text(&values[TYPE], scratch) : values[TYPE].text;
    int number = slices_equal(type, SLICE("click"));
    if (!number && !slices_equal(type, SLICE("impression")) && (number = added_type(decoder, event, type)) < 0)
        return EVENT_REJECTED;

    int64_t time;
    if (!parse_usual_time(values[TIME].text, &time)) {
        const char *problem = parse_time(short_text(&values[TIME], scratch), &time);
        if (problem) return reject_value(decoder, event, TIME, problem);
    }
    row_begin(row, number, time);

    uint8_t *end = row + ROW_HEADER;
#pragma GCC unroll 8 /* Each field then has its own branches, which predict well. */
    for (int field = 0; field < EXTRA; field++) {
        const JsonValue *value = &values[field];
        const uint8_t *start = end;
        if (event->present & 1u << field) {
            if (value->kind != JSON_STRING && value->kind != JSON_INTEGER)
                return reject(decoder, "%s is %s; send text or an integer", NAMES[field], KINDS[value->kind]);
            size_t usual = USUAL_BYTES[field];
            if (!value->escaped && value->text.size <= usual && (size_t)(readable - value->text.at) >= usual)
                end = (uint8_t *)memcpy(end, value->text.at, usual) + value->text.size;
            else
                end = json_unescape(value, end);
        }
        if (field < NAME_FIELDS && end - start > decoder->name_bytes)
            return reject(decoder, "%s is %td bytes long; shorten it to %d bytes or fewer", NAMES[field], end - start,
                          decoder->name_bytes);
        row_set_length(row, field, (size_t)(end - start));
    }
    size_t extra = decoder->extra.size;
    if (extra) {
        memcpy(end, decoder->extra.at, extra);
        end[extra++] = '}';
    }
    row_set_length(row, EXTRA, extra);
    rows->size += (size_t)(end - row) + extra;
    return EVENT_ACCEPTED;
}

/* Inlined, this rare case makes every event a quarter slower to decode. */
static __attribute__((cold, noinline)) Outcome note_bad_text(Decoder *decoder, const Event *event, const Json *json,
                                                             const uint8_t *start) {
    for (int field = 0; field < NAME_FIELDS; field++) {
        JsonValue value = event->values[field];
        Json again = json_of(value.text.at - 1, json->at);
        if (value.kind == JSON_STRING && json_string(&again, &value) && again.flaw == JSON_BAD_TEXT)
            return reject(decoder, "%s %s", NAMES[field], again.flaw);
    }
    ptrdiff_t span[] = {json->readable - start, json->readable - json->at};
    return buffer_append(&decoder->flawed, span, sizeof span) ? EVENT_REJECTED : EVENT_FAILED;
}

Outcome decode_event(Decoder *decoder, Json *json, Buffer *rows) {
    json->flaw = NULL;
    int opener = json_peek(json);
    if (opener != '{') {
        JsonValue value;
        if (!json_value(json, &value, decoder->nesting)) return EVENT_MALFORMED;
        return reject(decoder, "an event must be a JSON object%s",
                      opener == '[' ? "; send an array of events as the whole body, as application/json" : "");
    }
    const uint8_t *start = json->at;
    Event event;
    Outcome outcome = read_members(decoder, json, &event);
    if (outcome != EVENT_ACCEPTED) return outcome;

    ptrdiff_t size = json->at - start;
    if (size > decoder->event_bytes)
        return reject(decoder, "the event is %td bytes long; shorten it to %d bytes or fewer", size,
                      decoder->event_bytes);
    if (json->flaw && json->flaw != JSON_BAD_TEXT) return reject(decoder, "%s", json->flaw);
    if (event.repeated) return reject(decoder, "%s appears twice; send it once", NAMES[__builtin_ctz(event.repeated)]);
    if (REQUIRED & ~event.present)
        return reject(decoder, "%s is missing or empty; every event needs id, type, advertiser, campaign and time",
                      NAMES[__builtin_ctz(REQUIRED & ~event.present)]);
    if (json->flaw) return note_bad_text(decoder, &event, json, start);
    /* Texts only shrink on their way into a row. */
    uint8_t *row = buffer_reserve(rows, ROW_HEADER + (size_t)size + LONGEST_USUAL);
    return row ? write_row(decoder, &event, json->readable, row, rows) : EVENT_FAILED;
}
