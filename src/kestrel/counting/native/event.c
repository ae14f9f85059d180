#include "event.h"

#include "row.h"
#include "times.h"

/* An event's fields are a row's texts and these. An unknown name stands for EXTRA. */
enum { TYPE = TEXT_FIELDS, TIME, FIELDS };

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
/* Most values are shorter than this, and copying a fixed size takes no call and no branch. */
#define BLOCK 16

typedef struct {
    JsonValue values[FIELDS];
    /* Sets of fields. One that is null or empty is seen, but not present. */
    unsigned seen, present, repeated;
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

static Outcome read_members(Decoder *decoder, Json *json, Event *event) {
    const uint8_t *start = json->at++;
    decoder->extra.size = 0;
    if (json_take(json, '}')) return EVENT_ACCEPTED;
    do {
        JsonValue name;
        uint8_t unescaped[SHORT_TEXT];
        if (!json_name(json, &name)) return EVENT_MALFORMED;
        int field = field_named(name.escaped ? short_text(&name, unescaped) : name.text);
        JsonValue *value = &event->values[field];
        if (!json_value(json, value, decoder->nesting - 1)) return EVENT_MALFORMED;
        if (field != EXTRA) {
            event->repeated |= event->seen & 1u << field;
            event->seen |= 1u << field;
            event->present |= (unsigned)(value->kind != JSON_NULL && value->text.size) << field;
        } else if (json->at - start <= decoder->event_bytes) {
            if (!keep_unknown(&decoder->extra, name.text.at - 1, json->at)) return EVENT_FAILED;
        }
    } while (json_take(json, ','));
    return json_close(json, '}') ? EVENT_ACCEPTED : EVENT_MALFORMED;
}

static Outcome write_row(Decoder *decoder, const Event *event, const uint8_t *readable, uint8_t *row, Buffer *rows) {
    uint8_t scratch[SHORT_TEXT];
    const JsonValue *values = event->values;
    Slice type = values[TYPE].escaped ? short_text(&values[TYPE], scratch) : values[TYPE].text;
    bool click = slices_equal(type, SLICE("click"));
    if (!click && !slices_equal(type, SLICE("impression")))
        return reject_value(decoder, event, TYPE, "is unknown; send \"impression\" or \"click\"");
    int64_t time;
    if (!parse_usual_time(values[TIME].text, &time)) {
        const char *problem = parse_time(short_text(&values[TIME], scratch), &time);
        if (problem) return reject_value(decoder, event, TIME, problem);
    }
    row_begin(row, click, time);

    uint8_t *end = row + ROW_HEADER;
#pragma GCC unroll 8 /* Each field then has its own branches, which predict well. */
    for (int field = 0; field < EXTRA; field++) {
        const JsonValue *value = &values[field];
        const uint8_t *start = end;
        if (event->present & 1u << field) {
            if (value->kind != JSON_STRING && value->kind != JSON_INTEGER)
                return reject(decoder, "%s is %s; send text or an integer", NAMES[field], KINDS[value->kind]);
            if (!value->escaped && value->text.size <= BLOCK && readable - value->text.at >= BLOCK)
                end = (uint8_t *)memcpy(end, value->text.at, BLOCK) + value->text.size;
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
    event.seen = event.present = event.repeated = 0;
    Outcome outcome = read_members(decoder, json, &event);
    if (outcome != EVENT_ACCEPTED) return outcome;

    ptrdiff_t size = json->at - start;
    if (size > decoder->event_bytes)
        return reject(decoder, "the event is %td bytes long; shorten it to %d bytes or fewer", size,
                      decoder->event_bytes);
    if (json->flaw) return reject(decoder, "%s", json->flaw);
    if (event.repeated) return reject(decoder, "%s appears twice; send it once", NAMES[__builtin_ctz(event.repeated)]);
    if (REQUIRED & ~event.present)
        return reject(decoder, "%s is missing or empty; every event needs id, type, advertiser, campaign and time",
                      NAMES[__builtin_ctz(REQUIRED & ~event.present)]);
    /* Texts only shrink on their way into a row. */
    uint8_t *row = buffer_reserve(rows, ROW_HEADER + (size_t)size + BLOCK);
    return row ? write_row(decoder, &event, json->end, row, rows) : EVENT_FAILED;
}
