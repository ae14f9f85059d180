/* Operations on whole text columns. */
#include "json.h"
#include "module.h"
#include "views.h"

#define MAX_KEY_COLUMNS 8
#define MEMBER_NESTING 1000

static PyObject *too_much_text(void) {
    return PyErr_Format(PyExc_OverflowError, "a text column must be under 2 GiB; use smaller batches");
}

/* The three buffers of an Arrow string array, and its number of nulls. */
PyObject *text_gather(PyObject *module, PyObject *source) {
    SCOPED_VIEWS(views);
    Text text = view_text(&views, source);
    if (views.failed) return NULL;
    size_t total = 0, absent = 0, valid_bytes = text.records / 8 + 1;
    for (size_t i = 0; i < text.records; i++) total += text_at(&text, i).size;
    if (total > INT32_MAX) return too_much_text();
    SCOPED_OBJECT *valid = new_bytes(valid_bytes), *bounds = new_bytes((text.records + 1) * sizeof(uint32_t));
    SCOPED_OBJECT *data = new_bytes(total);
    if (!valid || !bounds || !data) return NULL;
    uint8_t *bits = memset(bytes_of(valid), 0, valid_bytes), *out = bytes_of(data);
    uint32_t *bound = bytes_of(bounds), size = bound[0] = 0;
    for (size_t i = 0; i < text.records; i++) {
        Slice value = text_at(&text, i);
        memcpy(out + size, value.at, value.size);
        bound[i + 1] = size += (uint32_t)value.size;
        bits[i / 8] |= (value.size > 0) << i % 8;
        absent += !value.size;
    }
    return Py_BuildValue("OOOn", valid, bounds, data, absent);
}

/* Writes the last member called `wanted`, as most JSON readers would take it. `out` has room for twice the object. */
static size_t write_member(Slice object, Slice wanted, uint8_t *out) {
    Json json = json_of(object.at, object.at + object.size);
    uint8_t *scratch = out + object.size, *end = out;
    if (!json_take(&json, '{')) return 0;
    do {
        JsonValue name, value;
        if (!json_name(&json, &name) || !json_value(&json, &value, MEMBER_NESTING) || json.flaw) return 0;
        Slice text = name.escaped ? (Slice){scratch, (size_t)(json_unescape(&name, scratch) - scratch)} : name.text;
        if (slices_equal(text, wanted)) end = value.kind == JSON_NULL ? out : json_unescape(&value, out);
    } while (json_take(&json, ','));
    return (size_t)(end - out);
}

PyObject *text_member(PyObject *module, PyObject *args) {
    PyObject *source, *name;
    if (!PyArg_ParseTuple(args, "OS", &source, &name)) return NULL;
    SCOPED_VIEWS(views);
    Text text = view_text(&views, source);
    SCOPED_OBJECT *bounds = views.failed ? NULL : new_bytes((text.records + 1) * sizeof(uint32_t));
    if (!bounds) return NULL;
    SCOPED_BUFFER data = {0};
    uint32_t *bound = bytes_of(bounds);
    bound[0] = 0;
    for (size_t i = 0; i < text.records; i++) {
        Slice object = text_at(&text, i);
        uint8_t *out = buffer_reserve(&data, 2 * object.size);
        if (!out) return NULL;
        data.size += write_member(object, slice_of(name), out);
        if (data.size > INT32_MAX) return too_much_text();
        bound[i + 1] = (uint32_t)data.size;
    }
    return Py_BuildValue("ON", bounds, buffer_to_bytes(&data));
}

PyObject *text_split(PyObject *module, PyObject *args) {
    PyObject *source;
    int arrays;
    if (!PyArg_ParseTuple(args, "Op", &source, &arrays)) return NULL;
    SCOPED_VIEWS(views);
    Text text = view_text(&views, source);
    SCOPED_OBJECT *counts = views.failed ? NULL : new_bytes(text.records * sizeof(int32_t));
    SCOPED_BUFFER bounds = {0};
    for (size_t i = 0; counts && i < text.records; i++) {
        Slice record = text_at(&text, i);
        Json json = json_of(record.at, record.at + record.size);
        uint8_t closer = json_take(&json, '{') ? '}' : arrays && json_take(&json, '[') ? ']' : 0;
        uint32_t at[4];
        int32_t count = 0;
        for (bool more = closer && json_peek(&json) != closer; more; more = !json.error && json_take(&json, ','), count++) {
            JsonValue name = {0}, value;
            json_peek(&json), at[0] = (uint32_t)(json.at - text.data.at);
            at[1] = at[0] + (closer == '}' && json_name(&json, &name) ? (uint32_t)name.text.size + 2 : 0);
            json_peek(&json), at[2] = (uint32_t)(json.at - text.data.at);
            json_value(&json, &value, MEMBER_NESTING), at[3] = (uint32_t)(json.at - text.data.at);
            if (!buffer_append(&bounds, at, sizeof at)) return NULL;
        }
        bool sound = closer && !json.error && !json.flaw && json_take(&json, closer) && json_peek(&json) < 0;
        ((int32_t *)bytes_of(counts))[i] = sound ? count : -1;
        if (!sound) bounds.size -= (size_t)count * sizeof at;
    }
    return counts ? Py_BuildValue("ON", counts, buffer_to_bytes(&bounds)) : NULL;
}

PyObject *hash_keys(PyObject *module, PyObject *args) {
    PyObject *sources, *flags, *output;
    Slice given;
    if (!PyArg_ParseTuple(args, "O!Oy#O", &PyTuple_Type, &sources, &flags, &given.at, &given.size, &output)) return NULL;
    Key salt = {0};
    memcpy(&salt, given.at, Py_MIN(given.size, sizeof salt));
    Py_ssize_t columns = PyTuple_GET_SIZE(sources);
    if (columns < 1 || columns > MAX_KEY_COLUMNS)
        return PyErr_Format(PyExc_TypeError, "a key has 1 to %d columns", MAX_KEY_COLUMNS);
    SCOPED_VIEWS(views);
    Text texts[MAX_KEY_COLUMNS];
    for (Py_ssize_t column = 0; column < columns; column++) {
        texts[column] = view_text(&views, PyTuple_GET_ITEM(sources, column));
        if (!views.failed && texts[column].records != texts[0].records)
            return PyErr_Format(PyExc_TypeError, "the columns differ in length");
    }
    size_t records = texts[0].records;
    const uint8_t *flag = flags == Py_None ? NULL : view_array(&views, flags, records);
    Key *keys = view_output(&views, output, records * sizeof(Key));
    if (views.failed) return NULL;

    PyThreadState *thread = unlock_if_long(records);
    Hasher hashers[MAX_KEY_COLUMNS];
    for (Py_ssize_t column = 0; column < columns; column++) hashers[column] = hasher_new(&texts[column]);
    for (size_t i = 0; i < records; i++) {
        Key first = hasher_key(hashers, i), key = key_join((Key){flag && flag[i], flag && flag[i]}, first);
        for (Py_ssize_t column = 1; column < columns; column++) key = key_join(key, hasher_key(&hashers[column], i));
        keys[i] = (Key){key.low + first.low * salt.low, key.high + first.high * salt.high};
    }
    for (Py_ssize_t column = 0; column < columns; column++) hasher_free(&hashers[column]);
    relock(thread);
    Py_RETURN_NONE;
}
