/* Reads the fields that sums and views name. No value is an error: an odd one is missing, or null. */
#include "json.h"
#include "module.h"
#include "views.h"

#define VIEW_FIELDS 3
#define KEY_BYTES 128
#define NESTING 1000
#define PLACES 6
/* An amount has this many digits at most, in millionths and before it is rounded. */
#define DIGITS 15
#define MISSING (-1)

/* `scratch` has room for the value's text. */
static inline Slice text_of(const JsonValue *value, uint8_t *scratch) {
    return value->escaped ? (Slice){scratch, (size_t)(json_unescape(value, scratch) - scratch)} : value->text;
}

/* Finds the last member with each name. `found` is left alone where there is none. */
static ALWAYS_INLINE void find_members(Slice object, const uint8_t *readable, const Slice *names, size_t count,
                                       JsonValue *found, uint8_t *scratch) {
    /* The decoder has checked the object, so no string or number runs past its end. */
    Json json = {object.at, object.at + object.size, readable};
    for (bool more = json_take(&json, '{'); more; more = json_take(&json, ',')) {
        JsonValue name, value;
        if (!json_name(&json, &name) || !json_value(&json, &value, NESTING)) return;
        Slice text = text_of(&name, scratch);
        for (size_t i = 0; i < count; i++)
            if (names[i].at && slices_equal(text, names[i])) found[i] = value;
    }
}

/* A JSON number from 0 to below 10^9, in millionths, rounded half to even. */
static int64_t millionths(Slice text) {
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

    /* How many of the digits still to come lie before the point, in millionths. */
    int64_t whole = json_skip_digits(first, end) - first + exponent + PLACES, amount = 0;
    int tenths = 0;
    bool beyond = false;
    for (const uint8_t *at = first; at < end; at++) {
        if (*at == '.') continue;
        int digit = *at - '0';
        if (digit && (negative || whole > DIGITS)) return MISSING;
        if (whole > 0) amount = 10 * amount + digit;
        else if (whole == 0) tenths = digit;
        else beyond |= digit;
        whole--;
    }
    for (; amount && whole > 0; whole--) amount *= 10;
    return amount + (tenths > 5 || (tenths == 5 && (beyond || amount % 2)));
}

PyObject *read_amounts(PyObject *module, PyObject *args) {
    PyObject *source, *field, *output;
    if (!PyArg_ParseTuple(args, "OSO", &source, &field, &output)) return NULL;
    SCOPED_VIEWS(views);
    Text extra = view_text(&views, source);
    int64_t *amounts = view_output(&views, output, extra.records * sizeof *amounts);
    if (views.failed) return NULL;

    SCOPED_BUFFER scratch = {0};
    Slice name = slice_of(field);
    for (size_t i = 0; i < extra.records; i++) {
        Slice object = text_at(&extra, i);
        JsonValue value = {0};
        if (!buffer_reserve(&scratch, object.size)) return NULL;
        find_members(object, extra.data.at + extra.data.size, &name, 1, &value, scratch.at);
        amounts[i] = millionths(text_of(&value, scratch.at));
    }
    Py_RETURN_NONE;
}

PyObject *view_keys(PyObject *module, PyObject *args) {
    PyObject *source, *fields[VIEW_FIELDS] = {0};
    if (!PyArg_ParseTuple(args, "OO|OO", &source, fields, fields + 1, fields + 2)) return NULL;
    SCOPED_VIEWS(views);
    Text extra = view_text(&views, source), columns[VIEW_FIELDS];
    Slice names[VIEW_FIELDS] = {0};
    size_t count = 0;
    for (; count < VIEW_FIELDS && fields[count]; count++) {
        if (PyBytes_Check(fields[count])) names[count] = slice_of(fields[count]);
        else if ((columns[count] = view_text(&views, fields[count])).records != extra.records && !views.failed)
            return PyErr_Format(PyExc_TypeError, "the columns differ in length");
    }
    SCOPED_OBJECT *bounds = views.failed ? NULL : new_bytes((extra.records + 1) * sizeof(uint32_t));
    if (!bounds) return NULL;

    SCOPED_BUFFER keys = {0}, scratch = {0};
    uint32_t *bound = bytes_of(bounds);
    bound[0] = 0;
    for (size_t i = 0; i < extra.records; i++) {
        Slice object = text_at(&extra, i);
        JsonValue found[VIEW_FIELDS] = {0};
        uint8_t *out = buffer_reserve(&keys, VIEW_FIELDS * (6 * KEY_BYTES + 4));
        if (!out || !buffer_reserve(&scratch, object.size)) return NULL;
        find_members(object, extra.data.at + extra.data.size, names, count, found, scratch.at);
        for (size_t field = 0; field < count; field++) {
            bool is_key = found[field].kind == JSON_STRING || found[field].kind == JSON_INTEGER;
            Slice key = !names[field].at ? text_at(&columns[field], i)
                        : is_key         ? text_of(&found[field], scratch.at)
                                         : SLICE("");
            *out++ = field ? ',' : '[';
            out = key.size && key.size <= KEY_BYTES ? json_quote(key, out) : (uint8_t *)memcpy(out, "null", 4) + 4;
        }
        *out++ = ']';
        if ((keys.size = (size_t)(out - keys.at)) > INT32_MAX)
            return PyErr_Format(PyExc_OverflowError, "a view's keys must be under 2 GiB; use smaller batches");
        bound[i + 1] = (uint32_t)keys.size;
    }
    return Py_BuildValue("ON", bounds, buffer_to_bytes(&keys));
}
