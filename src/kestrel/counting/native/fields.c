/* Reads the fields that sums and views name. No value is an error: an odd one is missing, or null. */
#include "json.h"
#include "module.h"
#include "views.h"

#define VIEW_FIELDS 3
/* Eight views and sixteen sums. */
#define MOST_MEMBERS (8 * VIEW_FIELDS + 16)
#define TOO_MUCH "a text column must be under 2 GiB; use smaller batches"
#define KEY_BYTES 128
#define NESTING 1000
/* An amount has this many digits at most before the point, and after it once it is rounded. */
#define WHOLE_DIGITS 9
#define PLACES 9
#define FINE_UNITS 1000
#define MISSING (-1)

static inline const uint8_t *end_of(const Text *text) { return text->data.at + text->data.size; }

/* Whether one vector holds the text, and can be loaded. */
static inline bool is_short(Slice text, const uint8_t *end) { return text.size <= VECTOR && end - text.at >= VECTOR; }

static inline uint8_t *copy_short(Slice text, uint8_t *out) { return (uint8_t *)memcpy(out, text.at, VECTOR) + text.size; }

/* Reads a short number without sign or exponent. It must be known to be valid. */
static inline bool plain_number(Json *json, JsonValue *value) {
    if (json->readable - json->at < VECTOR || !is_digit(*json->at)) return false;
    Bytes bytes = load_bytes(json->at);
    uint32_t points = byte_lanes(bytes == '.'), others = byte_lanes((bytes < '0') | (bytes > '9')) & ~points;
    size_t size = (size_t)__builtin_ctz(others | 1 << VECTOR);
    if (size == VECTOR || (json->at[size] | ' ') == 'e') return false;
    *value = (JsonValue){{json->at, size}, points & ((1u << size) - 1) ? JSON_DECIMAL : JSON_INTEGER};
    return json->at += size;
}

/* What came before a value in the last object, such as `,"price":`. Most objects have the same in that place. */
typedef struct {
    Bytes text;
    uint32_t size;
    /* A bit for each wanted name that it is. */
    uint64_t fields;
} Lead;

static inline bool take_lead(Json *json, const Lead *lead) {
    if (!lead->size || json->readable - json->at < VECTOR || json->end - json->at < lead->size) return false;
    return !(byte_lanes(load_bytes(json->at) != lead->text) & ((1u << lead->size) - 1)) && (json->at += lead->size);
}

/* `scratch` has room for the object. */
static bool read_lead(Json *json, Lead *lead, const Key *names, size_t count, uint8_t *scratch) {
    const uint8_t *start = json->at;
    JsonValue name;
    if (!(json_take(json, ',') || json_take(json, '{')) || !json_name(json, &name)) return false;
    Slice text = name.escaped ? (Slice){scratch, (size_t)(json_unescape(&name, scratch) - scratch)} : name.text;
    Key key = key_for(text, name.escaped ? text.at + text.size : json->readable);
    *lead = (Lead){0};
    for (size_t field = 0; field < count; field++) lead->fields |= (uint64_t)keys_equal(key, names[field]) << field;
    if (is_short((Slice){start, (size_t)(json->at - start)}, json->readable))
        lead->text = load_bytes(start), lead->size = (uint32_t)(json->at - start);
    return true;
}

PyObject *read_members(PyObject *module, PyObject *args) {
    PyObject *source, *wanted;
    Py_ssize_t keys;
    if (!PyArg_ParseTuple(args, "OOn", &source, &wanted, &keys)) return NULL;
    SCOPED_VIEWS(views);
    Text extra = view_text(&views, source), listed = view_text(&views, wanted);
    size_t count = listed.records;
    if (!views.failed && (count > MOST_MEMBERS || (size_t)keys > count)) return PyErr_Format(PyExc_ValueError, "there are too many names");
    SCOPED_OBJECT *bounds = views.failed ? NULL : new_bytes((extra.records * count + 1) * sizeof(uint32_t));
    if (!bounds) return NULL;

    Key names[MOST_MEMBERS];
    for (size_t field = 0; field < count; field++) names[field] = key_for(text_at(&listed, field), end_of(&listed));
    SCOPED_BUFFER data = {0};
    Lead leads[32] = {0};
    uint32_t *bound = bytes_of(bounds);
    *bound++ = 0;
    for (size_t i = 0; i < extra.records; i++) {
        Slice object = text_at(&extra, i);
        uint8_t *out = buffer_reserve(&data, (count + 1) * object.size + VECTOR);
        if (!out) return NULL;
        if (i + 8 < extra.records) __builtin_prefetch(text_at(&extra, i + 8).at);
        Slice found[MOST_MEMBERS];
        uint64_t present = 0, escaped = 0;
        /* The decoder has checked the object, so no string or number runs past its end. */
        Json json = {object.at, object.at + object.size, end_of(&extra)};
        for (size_t member = 0; json.end - json.at > 1; member++) {
            Lead *lead = &leads[member % Py_ARRAY_LENGTH(leads)];
            JsonValue value;
            if (!take_lead(&json, lead) && !read_lead(&json, lead, names, count, out)) break;
            if (!plain_number(&json, &value) && !json_value(&json, &value, NESTING)) break;
            for (uint64_t rest = lead->fields; rest; rest &= rest - 1)
                found[__builtin_ctzll(rest)].at = value.text.at, found[__builtin_ctzll(rest)].size = value.text.size;
            bool is_key = value.kind == JSON_STRING || value.kind == JSON_INTEGER;
            uint64_t usable = is_key ? lead->fields : value.kind == JSON_DECIMAL ? lead->fields >> keys << keys : 0;
            present = (present & ~lead->fields) | usable;
            escaped = (escaped & ~lead->fields) | (value.kind == JSON_STRING && value.escaped ? usable : 0);
        }
        for (size_t field = 0; field < count; field++) {
            Slice text = present >> field & 1 ? (Slice){found[field].at, found[field].size} : (Slice){object.at, 0};
            if (escaped >> field & 1) out = json_unescape_text(text, out);
            else if (text.size && is_short(text, json.readable)) out = copy_short(text, out);
            else out = (uint8_t *)memcpy(out, text.at, text.size) + text.size;
            *bound++ = (uint32_t)(out - data.at);
        }
        if ((data.size = (size_t)(out - data.at)) > INT32_MAX) return PyErr_Format(PyExc_OverflowError, TOO_MUCH);
    }
    return Py_BuildValue("ON", bounds, buffer_to_bytes(&data));
}

/* By number of places, the billionths in one unit of the last. */
static const int64_t SCALES[PLACES + 1] = {1000000000, 100000000, 10000000, 1000000, 100000, 10000, 1000, 100, 10, 1};

/* `billionths` of digits that need no rounding, and MISSING for any other text. */
static inline int64_t plain_billionths(Slice text, size_t most_places) {
    size_t point = text.size;
    uint64_t amount = 0;
    for (size_t at = 0; at < text.size; at++)
        if (is_digit(text.at[at]) && at <= WHOLE_DIGITS + PLACES) amount = 10 * amount + (text.at[at] - '0');
        else if (text.at[at] == '.' && point == text.size && at + 1 < text.size) point = at;
        else return MISSING;
    size_t places = text.size - Py_MIN(point + 1, text.size);
    bool is_plain = point && point <= WHOLE_DIGITS && places <= most_places && (point == 1 || *text.at != '0');
    return is_plain ? (int64_t)amount * SCALES[places] : MISSING;
}

/* A JSON number from 0 to below 10^9, in billionths, rounded half to even to so many places. */
static int64_t billionths(Slice text, int places) {
    Json json = json_of(text.at, text.at + text.size);
    JsonValue number;
    if (!text.size || !(is_digit(*text.at) || *text.at == '-')) return MISSING;
    if (!json_unquoted(&json, &number, 0) || json.at != json.end) return MISSING;

    bool negative = *text.at == '-';
    const uint8_t *first = text.at + negative, *end = first;
    while (end < json.end && (*end | ' ') != 'e') end++;
    int64_t exponent = 0;
    for (const uint8_t *at = end + 1; at < json.end; at++)
        if (is_digit(*at)) exponent = Py_MIN(10 * exponent + (*at - '0'), INT32_MAX);
    if (end < json.end && end[1] == '-') exponent = -exponent;

    /* How many of the digits still to come lie within those places. */
    int64_t whole = json_skip_digits(first, end) - first + exponent + places, amount = 0;
    int tenths = 0;
    bool beyond = false;
    for (const uint8_t *at = first; at < end; at++) {
        if (*at == '.') continue;
        int digit = *at - '0';
        if (digit && (negative || whole > WHOLE_DIGITS + places)) return MISSING;
        if (whole > 0) amount = 10 * amount + digit;
        else if (whole == 0) tenths = digit;
        else beyond |= digit;
        whole--;
    }
    for (; amount && whole > 0; whole--) amount *= 10;
    return (amount + (tenths > 5 || (tenths == 5 && (beyond || amount % 2)))) * SCALES[places];
}

PyObject *read_amounts(PyObject *module, PyObject *args) {
    PyObject *source, *selected, *output;
    unsigned char places;
    if (!PyArg_ParseTuple(args, "ObOO", &source, &places, &selected, &output)) return NULL;
    if (places > PLACES) return PyErr_Format(PyExc_ValueError, "an amount has at most %d places", PLACES);
    SCOPED_VIEWS(views);
    Text text = view_text(&views, source);
    const uint8_t *where = view_array(&views, selected, text.records);
    int64_t *amounts = view_output(&views, output, text.records * sizeof *amounts);
    if (views.failed) return NULL;
    for (size_t i = 0; i < text.records; i++)
        if ((amounts[i] = where[i] ? plain_billionths(text_at(&text, i), places) : 0) < 0)
            amounts[i] = billionths(text_at(&text, i), places);
    Py_RETURN_NONE;
}

PyObject *typed_measures(PyObject *module, PyObject *args) {
    PyObject *selected, *passed, *values, *output;
    unsigned char bits;
    if (!PyArg_ParseTuple(args, "OOObO", &selected, &passed, &values, &bits, &output)) return NULL;
    if (bits >= 32) return PyErr_Format(PyExc_ValueError, "a limb must have under 32 bits");
    SCOPED_VIEWS(views);
    Slice where = view_bytes(&views, selected);
    const uint8_t *valid = view_array(&views, passed, where.size);
    const int64_t *amounts = view_array(&views, values, where.size * sizeof *amounts);
    int64_t(*rows)[4] = view_output(&views, output, where.size * sizeof *rows), limb = (1ll << bits) - 1;
    uint64_t all = 0, rare = 0;
    if (views.failed) return NULL;
    for (size_t i = 0; i < where.size; i++) {
        uint64_t amount = (uint64_t)Py_MAX(amounts[i], 0) / FINE_UNITS;
        rows[i][0] = valid[i] != 0, rows[i][1] = (where.at[i] != 0) & !valid[i];
        rows[i][2] = amount & limb, rows[i][3] = amount >> bits & limb;
        all |= amount, rare |= (uint64_t)amounts[i] - amount * FINE_UNITS;
    }
    return PyBool_FromLong(rare || all >> 2 * bits);
}

PyObject *rare_measures(PyObject *module, PyObject *args) {
    PyObject *values, *marks, *output;
    unsigned char bits;
    if (!PyArg_ParseTuple(args, "ObOO", &values, &bits, &marks, &output)) return NULL;
    if (bits >= 32) return PyErr_Format(PyExc_ValueError, "a limb must have under 32 bits");
    SCOPED_VIEWS(views);
    size_t count = view_bytes(&views, marks).size;
    const int64_t *amounts = view_array(&views, values, count * sizeof *amounts);
    uint8_t *needed = view_output(&views, marks, count);
    int64_t(*rows)[4] = view_output(&views, output, count * sizeof *rows);
    if (views.failed) return NULL;
    for (size_t i = 0; i < count; i++) {
        uint64_t amount = (uint64_t)Py_MAX(amounts[i], 0);
        rows[i][0] = amounts[i] < 0, rows[i][1] = amount / FINE_UNITS >> 2 * bits, rows[i][2] = amount % FINE_UNITS;
        rows[i][3] = 0, needed[i] = rows[i][0] || rows[i][1] || rows[i][2];
    }
    Py_RETURN_NONE;
}

PyObject *view_keys(PyObject *module, PyObject *args) {
    PyObject *fields[VIEW_FIELDS] = {0};
    if (!PyArg_ParseTuple(args, "O|OO", fields, fields + 1, fields + 2)) return NULL;
    SCOPED_VIEWS(views);
    Text columns[VIEW_FIELDS];
    size_t count = 0;
    for (; count < VIEW_FIELDS && fields[count]; count++) {
        columns[count] = view_text(&views, fields[count]);
        if (!views.failed && columns[count].records != columns[0].records)
            return PyErr_Format(PyExc_TypeError, "the columns differ in length");
    }
    SCOPED_OBJECT *bounds = views.failed ? NULL : new_bytes((columns[0].records + 1) * sizeof(uint32_t));
    if (!bounds) return NULL;

    SCOPED_BUFFER keys = {0};
    uint32_t *bound = bytes_of(bounds);
    *bound++ = 0;
    for (size_t i = 0; i < columns[0].records; i++) {
        uint8_t *out = buffer_reserve(&keys, VIEW_FIELDS * (6 * KEY_BYTES + 4));
        if (!out) return NULL;
        for (size_t field = 0; field < count; field++) {
            Slice key = text_at(&columns[field], i);
            *out++ = field ? ',' : '[';
            if (key.size && is_short(key, end_of(&columns[field])) && !(json_special_lanes(key.at) & ((1u << key.size) - 1)))
                *out = '"', out = copy_short(key, out + 1), *out++ = '"';
            else out = key.size && key.size <= KEY_BYTES ? json_quote(key, out) : (uint8_t *)memcpy(out, "null", 4) + 4;
        }
        *out++ = ']';
        if ((keys.size = (size_t)(out - keys.at)) > INT32_MAX) return PyErr_Format(PyExc_OverflowError, TOO_MUCH);
        *bound++ = (uint32_t)keys.size;
    }
    return Py_BuildValue("ON", bounds, buffer_to_bytes(&keys));
}
