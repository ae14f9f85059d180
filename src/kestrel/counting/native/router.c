/* Splits bodies into events, and sorts their rows by partition. */
#include "event.h"
#include "module.h"
#include "row.h"
#include "views.h"

/* Between drains a router keeps no more memory than this. */
#define KEPT_BYTES (8 << 20)

typedef struct {
    uint32_t partition, ordinal, size;
} Placement;

typedef struct {
    PyObject_HEAD
    Decoder decoder;
    int partitions, max_events;
    /* Since the last drain: the rows in order of arrival, a Placement for each, and the number of events. */
    Buffer rows, placements;
    size_t events;
} Router;

typedef struct {
    Router *router;
    PyObject *rejected;
    Py_ssize_t events;
} Body;

static uint32_t partition(Slice advertiser, int partitions) {
    return (uint32_t)(XXH3_64bits(advertiser.at, advertiser.size) % (uint64_t)partitions);
}

static bool refuse(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    PyErr_FormatV(PyExc_ValueError, format, arguments);
    va_end(arguments);
    return false;
}

/* Notes the outcome of the next event, whose row, if it has one, starts at `offset`. */
static bool record(Body *body, Outcome outcome, size_t offset) {
    Router *router = body->router;
    Py_ssize_t index = body->events++;
    if (outcome == EVENT_FAILED) return false;
    if (index == router->max_events) return refuse("the body has more than %d events; split it", router->max_events);
    if (outcome == EVENT_ACCEPTED) {
        const uint8_t *row = router->rows.at + offset;
        Slice advertiser = {row + ROW_HEADER + row_length(row, ID), row_length(row, ADVERTISER)};
        Placement placement = {partition(advertiser, router->partitions), (uint32_t)(router->events + (size_t)index),
                               (uint32_t)(router->rows.size - offset)};
        return buffer_append(&router->placements, &placement, sizeof placement);
    }
    router->rows.size = offset;
    const char *reason = router->decoder.reason;
    SCOPED_OBJECT *item = Py_BuildValue("nN", index, PyUnicode_DecodeUTF8(reason, (Py_ssize_t)strlen(reason), "ignore"));
    return item && PyList_Append(body->rejected, item) == 0;
}

static bool read_lines(Body *body, const uint8_t *at, const uint8_t *end) {
    Decoder *decoder = &body->router->decoder;
    while (at < end) {
        const uint8_t *line = at, *newline = memchr(at, '\n', (size_t)(end - at));
        Json json = {.at = line, .end = newline ? newline : end};
        at = newline ? newline + 1 : end;
        if (json_peek(&json) < 0) continue;
        size_t offset = body->router->rows.size;
        Outcome outcome = decode_event(decoder, &json, &body->router->rows);
        if (outcome == EVENT_MALFORMED)
            outcome = reject(decoder, "not valid JSON at byte %td of the line: %s; send one whole object on each line",
                             json.at - line, json.error);
        else if (outcome != EVENT_FAILED && json_peek(&json) >= 0)
            outcome = reject(decoder, "more follows the JSON value at byte %td of the line; send one object on each line",
                             json.at - line);
        if (!record(body, outcome, offset)) return false;
    }
    return true;
}

/* Past a syntax error in an array nobody can tell where events begin, so it fails the whole body. */
static bool read_array(Body *body, const uint8_t *start, const uint8_t *end) {
    Json json = {.at = start, .end = end};
    if (!json_take(&json, '['))
        return refuse("the body is not a JSON array; wrap the events in [ ], or send them as application/x-ndjson");
    if (json_peek(&json) != ']') {
        do {
            size_t offset = body->router->rows.size;
            Outcome outcome = decode_event(&body->router->decoder, &json, &body->router->rows);
            if (outcome == EVENT_MALFORMED) break;
            if (!record(body, outcome, offset)) return false;
        } while (json_take(&json, ','));
    }
    if (!json.error && json_close(&json, ']') && json_peek(&json) >= 0) json_fail(&json, "more follows the array");
    return !json.error || refuse("the body is not valid JSON at byte %zd, after %zd events: %s",
                                 (Py_ssize_t)(json.at - start), body->events, json.error);
}

static bool read_body(Body *body, Slice text, bool array) {
    const uint8_t *start = text.at, *end = start + text.size;
    if (text.size >= 2 && (!memcmp(start, "\xff\xfe", 2) || !memcmp(start, "\xfe\xff", 2)))
        return refuse("the body is UTF-16; encode it as UTF-8");
    if (text.size >= 2 && !memcmp(start, "\x1f\x8b", 2))
        return refuse("the body is gzipped; say so with the header Content-Encoding: gzip");
    if (text.size >= 3 && !memcmp(start, "\xef\xbb\xbf", 3)) start += 3;
    return array ? read_array(body, start, end) : read_lines(body, start, end);
}

static PyObject *router_add(Router *self, PyObject *args) {
    PyObject *source;
    int array;
    if (!PyArg_ParseTuple(args, "Op", &source, &array)) return NULL;
    SCOPED_VIEWS(views);
    Slice text = view_bytes(&views, source);
    SCOPED_OBJECT *rejected = views.failed ? NULL : PyList_New(0);
    if (!rejected) return NULL;
    Body body = {self, rejected, 0};
    size_t rows = self->rows.size, placements = self->placements.size;
    PyObject *result = read_body(&body, text, array) ? Py_BuildValue("nO", body.events, rejected) : NULL;
    if (result) self->events += (size_t)body.events;
    else self->rows.size = rows, self->placements.size = placements;
    return result;
}

typedef struct {
    size_t bytes, count;
    long long min_time, max_time;
    uint8_t *rows;
    uint32_t *ordinals;
} Chunk;

static PyObject *router_drain(Router *self, PyObject *unused) {
    SCOPED_BUFFER scratch = {0};
    size_t scratch_size = (size_t)self->partitions * sizeof(Chunk), count = self->placements.size / sizeof(Placement);
    Chunk *chunks = (Chunk *)buffer_reserve(&scratch, scratch_size);
    SCOPED_OBJECT *result = chunks ? PyList_New(0) : NULL;
    if (!result) return NULL;
    memset(chunks, 0, scratch_size);
    const Placement *placements = (const Placement *)self->placements.at;

    const uint8_t *row = self->rows.at;
    for (size_t i = 0; i < count; row += placements[i++].size) {
        Chunk *chunk = &chunks[placements[i].partition];
        chunk->min_time = chunk->count++ ? Py_MIN(chunk->min_time, row_time(row)) : row_time(row);
        chunk->max_time = Py_MAX(chunk->max_time, row_time(row));
        chunk->bytes += placements[i].size;
    }
    for (int number = 0; number < self->partitions; number++) {
        Chunk *chunk = &chunks[number];
        if (!chunk->count) continue;
        SCOPED_OBJECT *rows = new_bytes(chunk->bytes), *ordinals = new_bytes(chunk->count * sizeof(uint32_t));
        SCOPED_OBJECT *item = Py_BuildValue("iOLLO", number, rows, chunk->min_time, chunk->max_time, ordinals);
        if (!item || PyList_Append(result, item) < 0) return NULL;
        chunk->rows = bytes_of(rows);
        chunk->ordinals = bytes_of(ordinals);
    }
    row = self->rows.at;
    for (size_t i = 0; i < count; row += placements[i++].size) {
        Chunk *chunk = &chunks[placements[i].partition];
        memcpy(chunk->rows, row, placements[i].size);
        chunk->rows += placements[i].size;
        *chunk->ordinals++ = placements[i].ordinal;
    }
    self->events = self->rows.size = self->placements.size = 0;
    if (self->rows.capacity > KEPT_BYTES) buffer_free(&self->rows), buffer_free(&self->placements);
    return Py_NewRef(result);
}

static PyObject *router_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int partitions, event_bytes, nesting, name_bytes, max_events;
    if (!PyArg_ParseTuple(args, "iiiii", &partitions, &event_bytes, &nesting, &name_bytes, &max_events)) return NULL;
    if (partitions < 1 || event_bytes > UINT16_MAX + 1 || name_bytes > UINT8_MAX || nesting > 1000)
        return PyErr_Format(PyExc_ValueError, "there are no partitions, or the limits exceed what a row can hold");
    Router *self = (Router *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->decoder = (Decoder){.event_bytes = event_bytes, .nesting = nesting, .name_bytes = name_bytes};
    self->partitions = partitions;
    self->max_events = max_events;
    return (PyObject *)self;
}

static void router_dealloc(Router *self) {
    buffer_free(&self->decoder.extra);
    buffer_free(&self->rows);
    buffer_free(&self->placements);
    Py_TYPE(self)->tp_free(self);
}

PyObject *partition_of(PyObject *module, PyObject *args) {
    PyObject *advertiser;
    int partitions;
    if (!PyArg_ParseTuple(args, "Si", &advertiser, &partitions)) return NULL;
    if (partitions < 1) return PyErr_Format(PyExc_ValueError, "there are no partitions");
    return PyLong_FromLong(partition(slice_of(advertiser), partitions));
}

DEFINE_TYPE(Router, router_new, router_dealloc, METHOD("add", router_add, METH_VARARGS),
            METHOD("drain", router_drain, METH_NOARGS));
