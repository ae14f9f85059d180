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
#define PLACES 6
/* An amount has this many digits at most, in millionths and before it is rounded. */
#define DIGITS 15
#define MISSING (-1)

PyObject *read_members(PyObject *module, PyObject *args) {
    PyObject *source, *wanted;
    Py_ssize_t keys;
    if (!PyArg_ParseTuple(args, "OOn", &source, &wanted, &keys)) return NULL;
    SCOPED_VIEWS(views);
    Text extra = view_text(&views, source), listed = view_text(&views, wanted);
    size_t count = listed.records;
    if (!views.failed && count > MOST_MEMBERS) return PyErr_Format(PyExc_ValueError, "there are too many names");
    SCOPED_OBJECT *bounds = views.failed ? NULL : new_bytes((extra.records * count + 1) * sizeof(uint32_t));
    if (!bounds) return NULL;

    Slice names[MOST_MEMBERS];
    for (size_t field = 0; field < count; field++) names[field] = text_at(&listed, field);
    SCOPED_BUFFER data = {0};
    uint32_t *bound = bytes_of(bounds);
    *bound++ = 0;
    for (size_t i = 0; i < extra.records; i++) {
        Slice object = text_at(&extra, i);
        uint8_t *out = buffer_reserve(&data, (count + 1) * object.size);
        if (!out) return NULL;
        JsonValue found[MOST_MEMBERS], name, value;
        for (size_t field = 0; field < count; field++) found[field].kind = JSON_NULL;
        /* The decoder has checked the object, so no string or number runs past its end. */
        Json json = {object.at, object.at + object.size, extra.data.at + extra.data.size};
        for (bool more = json_take(&json, '{'); more; more = json_take(&json, ',')) {
            if (!json_name(&json, &name) || !json_value(&json, &value, NESTING)) break;
            Slice text = name.escaped ? (Slice){out, (size_t)(json_unescape(&name, out) - out)} : name.text;
            for (size_t field = 0; field < count; field++)
                if (slices_equal(text, names[field])) found[field] = value;
        }
        for (size_t field = 0; field < count; field++) {
            JsonKind kind = found[field].kind;
            if (kind == JSON_STRING || kind == JSON_INTEGER || (kind == JSON_DECIMAL && field >= (size_t)keys))
                out = json_unescape(&found[field], out);
            *bound++ = (uint32_t)(out - data.at);
        }
        if ((data.size = (size_t)(out - data.at)) > INT32_MAX) return PyErr_Format(PyExc_OverflowError, TOO_MUCH);
    }
    return Py_BuildValue("ON", bounds, buffer_to_bytes(&data));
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
    PyObject *source, *output;
    if (!PyArg_ParseTuple(args, "OO", &source, &output)) return NULL;
    SCOPED_VIEWS(views);
    Text text = view_text(&views, source);
    int64_t *amounts = view_output(&views, output, text.records * sizeof *amounts);
    if (views.failed) return NULL;
    for (size_t i = 0; i < text.records; i++) amounts[i] = millionths(text_at(&text, i));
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
            out = key.size && key.size <= KEY_BYTES ? json_quote(key, out) : (uint8_t *)memcpy(out, "null", 4) + 4;
        }
        *out++ = ']';
        if ((keys.size = (size_t)(out - keys.at)) > INT32_MAX) return PyErr_Format(PyExc_OverflowError, TOO_MUCH);
        *bound++ = (uint32_t)keys.size;
    }
    return Py_BuildValue("ON", bounds, buffer_to_bytes(&keys));
}
