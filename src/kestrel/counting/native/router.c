/* Collects the events of many bodies, as rows with their partitions. */
#include "batch.h"
#include "body.h"
#include "lines.h"
#include "module.h"
#include "row.h"
#include "views.h"

/* Between drains a router keeps no more memory than this. */
#define KEPT_BYTES (32 << 20)
#define UNLOCKED_BYTES (4 << 20)
/* Unknown fields go beside their batch if they have this many bytes for each event, and this many in all. */
#define APART_EACH 128
#define APART_BYTES 4096

typedef struct {
    PyObject_HEAD
    Intake intake;
    LineDecoder lent;
    bool busy;
} Router;

static PyObject *list_rejections(const Body *body) {
    const Rejection *rejections = (const Rejection *)body->rejections.at;
    size_t count = body->rejections.size / sizeof(Rejection);
    SCOPED_OBJECT *list = PyList_New((Py_ssize_t)count), *reason = NULL;
    for (size_t i = 0; list && i < count; i++) {
        const char *text = (const char *)body->reasons.at + rejections[i].reason;
        if (!i || rejections[i].reason != rejections[i - 1].reason)
            Py_XSETREF(reason, PyUnicode_DecodeUTF8(text, (Py_ssize_t)strlen(text), "ignore"));
        PyObject *item = Py_BuildValue("IO", rejections[i].index, reason);
        if (!item) return NULL;
        PyList_SET_ITEM(list, (Py_ssize_t)i, item);
    }
    return Py_XNewRef(list);
}

static PyObject *router_add(Router *self, PyObject *args) {
    PyObject *source;
    int document;
    if (!PyArg_ParseTuple(args, "Op", &source, &document) || !check_idle(self->busy)) return NULL;
    SCOPED_VIEWS(views);
    Slice text = view_bytes(&views, source);
    if (views.failed) return NULL;
    Body body = {.intake = &self->intake};
    self->busy = true;
    PyThreadState *thread = unlock_if_long(text.size / 8); /* Invalid lines can be this short, and cost more. */
    bool read = read_body(&body, text, document);
    relock(thread);
    self->busy = false;
    if (body.problem[0]) PyErr_SetString(PyExc_ValueError, body.problem);
    Buffer *flawed = &self->intake.decoder.flawed;
    PyObject *result = read ? Py_BuildValue("INN", body.events, list_rejections(&body), buffer_to_bytes(flawed)) : NULL;
    buffer_free(flawed);
    buffer_free(&body.rejections);
    buffer_free(&body.reasons);
    return result;
}

static uint32_t add_valid_lines(void *router, Slice text) {
    Body body = {.intake = &((Router *)router)->intake, .only_if_valid = true};
    bool read = text.size && *text.at == '{' && read_body(&body, text, false);
    buffer_free(&body.intake->decoder.flawed);
    return read ? body.events : 0;
}

static void take_back(PyObject *capsule) {
    Router *self = ((LineDecoder *)PyCapsule_GetPointer(capsule, LINE_DECODER))->router;
    self->busy = false, Py_DECREF(self);
}

static PyObject *router_lend(Router *self, PyObject *unused) {
    PyObject *capsule = check_idle(self->busy) ? PyCapsule_New(&self->lent, LINE_DECODER, take_back) : NULL;
    if (capsule) self->lent = (LineDecoder){Py_NewRef(self), add_valid_lines}, self->busy = true;
    return capsule;
}

static void empty(Intake *intake) {
    intake->events = intake->rows.size = intake->placements.size = 0;
    if (intake->rows.capacity > KEPT_BYTES) buffer_free(&intake->rows), buffer_free(&intake->placements);
}

static PyObject *router_drain(Router *self, PyObject *unused) {
    if (!check_idle(self->busy)) return NULL;
    PyObject *result = Py_BuildValue("NN", buffer_to_bytes(&self->intake.rows), buffer_to_bytes(&self->intake.placements));
    empty(&self->intake);
    return result;
}

typedef struct {
    uint32_t offset, ordinal, size, partition;
} Located;

static inline int64_t minute_unless_click(int64_t time, uint8_t type) { return type == CLICK ? -1 : time / MINUTE_MS; }

/* The minute whose events, without clicks, have two thirds of the column's `size` bytes. Otherwise -1. */
static int64_t main_minute(const Text *text, const int64_t *time, const uint8_t *type, size_t size) {
    int64_t leader = -1;
    size_t lead = 0, own = 0;
    for (size_t i = 0; i < text->records; i++) { /* Boyer and Moore's majority vote */
        if (!lead) leader = minute_unless_click(time[i], type[i]);
        lead += minute_unless_click(time[i], type[i]) == leader ? 1 : -1;
    }
    for (size_t i = 0; i < text->records; i++) own += minute_unless_click(time[i], type[i]) == leader ? text_at(text, i).size : 0;
    return 3 * own >= 2 * size ? leader : -1;
}

/* Moves values out of a column, and has `frame` take them while they are in the cache. If most will share a row group
 * of the archive, it moves only those, so that the archive can keep the frame as it is. `codes` says which stay. */
static PyObject *set_apart(Text *text, uint32_t *codes, const int64_t *time, const uint8_t *type, size_t size, PyObject *frame) {
    SCOPED_OBJECT *lengths = new_bytes(text->records * sizeof(uint16_t)), *texts = new_bytes(size + text->records * sizeof(uint32_t));
    if (!lengths || !texts) return NULL;
    int64_t minute = main_minute(text, time, type, size);
    uint8_t *out = bytes_of(texts);
    for (uint32_t i = 0; i < text->records; i++) {
        Slice value = text_at(text, i), later = text_at(text, Py_MIN(i + 2, text->records - 1));
        for (size_t line = 0; line < Py_MIN(later.size, 2048); line += 64) prefetch_at(later.at, line);
        uint32_t moved = minute < 0 || minute == minute_unless_click(time[i], type[i]) ? (uint32_t)value.size : 0;
        ((uint16_t *)bytes_of(lengths))[i] = (uint16_t)moved, codes[i] = moved ? UINT32_MAX : i;
        if (!moved) continue;
        memcpy(out, &moved, sizeof moved), memcpy(out + sizeof moved, value.at, moved);
        out += sizeof moved + moved;
    }
    text->codes = codes;
    SCOPED_OBJECT *whole = PyMemoryView_FromObject(texts);
    SCOPED_OBJECT *used = whole ? PySequence_GetSlice(whole, 0, out - (uint8_t *)bytes_of(texts)) : NULL;
    return used ? PyObject_CallFunctionObjArgs(frame, lengths, used, NULL) : NULL;
}

/* Packs these rows, which are of one partition, and describes the batch as `_native.pyi` says. */
static PyObject *pack_rows(const Buffer *rows, const Located *located, size_t count, bool unlocked, PyObject *frame) {
    SCOPED_OBJECT *ordinals = new_bytes(count * sizeof(uint32_t));
    SCOPED_BUFFER scratch = {0};
    SCOPED_PACKED packed = {0};
    if (!ordinals || !buffer_reserve(&scratch, count * (sizeof(int64_t) + (TEXT_FIELDS + 2) * sizeof(uint32_t) + 1))) return NULL;
    int64_t *time = (int64_t *)scratch.at;
    uint32_t *bounds = (uint32_t *)(time + count), *bound = bounds, *ordinal = bytes_of(ordinals);
    uint32_t *codes = bounds + count * (TEXT_FIELDS + 1);
    uint8_t *type = (uint8_t *)(codes + count);
    size_t extra = 0;
    for (size_t i = 0; i < count; i++) {
        for (int line = 0; line < 4 && i + 16 < count; line++) prefetch_at(rows->at, located[i + 16].offset + 64 * line);
        const uint8_t *row = rows->at + located[i].offset;
        time[i] = row_time(row), type[i] = row[0] & ROW_TYPE, ordinal[i] = located[i].ordinal;
        bound = row_bounds(row, located[i].offset, bound), extra += row_length(row, EXTRA);
    }
    Text texts[TEXT_FIELDS];
    for (int field = 0; field < TEXT_FIELDS; field++)
        texts[field] = (Text){{rows->at, rows->size}, bounds + field, NULL, TEXT_FIELDS + 1, count, count};
    bool apart = frame != Py_None && extra >= Py_MAX(APART_BYTES, APART_EACH * count);
    SCOPED_OBJECT *extras = apart ? set_apart(&texts[EXTRA], codes, time, type, extra, frame) : new_bytes(0);
    if (!extras) return NULL;
    PyThreadState *thread = unlocked ? PyEval_SaveThread() : NULL;
    bool done = pack_records(&packed, texts, time, type, NULL, count);
    relock(thread);
    return !done ? NULL : Py_BuildValue("INnnnLLOy#O", located->partition, buffer_to_bytes(&packed.body), packed.plain,
                                        packed.weight + apart * extra, count, packed.earliest, packed.latest, ordinals,
                                        type, count, extras);
}

/* As `share_indexes` in `routing.py`. */
static uint32_t stripe_of(const uint8_t *row, uint32_t stripes) {
    Key key = key_of((Slice){row + ROW_HEADER, row_length(row, ID)});
    return (uint32_t)(((key.low ^ key.high) * 0x9fb21c651e98df25ull >> 32) * stripes >> 32);
}

/* Replaces each row's partition by the index of its log. Partition p has those from firsts[p] to before firsts[p + 1]:
 * its own, and then its stripes. */
static void assign_logs(Intake *intake, const uint32_t *firsts) {
    const uint8_t *row = intake->rows.at;
    Placement *each = (Placement *)intake->placements.at;
    for (size_t left = intake->placements.size / sizeof(Placement); left; left--, row += each++->size) {
        uint32_t own = firsts[each->partition], stripes = firsts[each->partition + 1] - own - 1;
        each->partition = stripes && (row[0] & ROW_TYPE) != CLICK ? own + 1 + stripe_of(row, stripes) : own;
    }
}

static PyObject *router_pack(Router *self, PyObject *args) {
    Intake *intake = &self->intake;
    PyObject *first_bytes, *layout, *frame;
    size_t max_bytes, count = intake->placements.size / sizeof(Placement);
    SCOPED_BUFFER sorted = {0}, counts = {0};
    SCOPED_OBJECT *batches = PyList_New(0);
    if (!batches || !PyArg_ParseTuple(args, "nO!OO", &max_bytes, &PyDict_Type, &first_bytes, &layout, &frame)) return NULL;
    SCOPED_VIEWS(views);
    const uint32_t *firsts = layout == Py_None ? NULL : view_array(&views, layout, (intake->partitions + 1) * sizeof(uint32_t));
    if (views.failed || !check_idle(self->busy)) return NULL;
    for (int partition = 0; firsts && partition < intake->partitions; partition++)
        if (firsts[partition] >= firsts[partition + 1]) return PyErr_Format(PyExc_ValueError, "a partition has no log");
    size_t logs = firsts ? firsts[intake->partitions] : (size_t)intake->partitions, starts_size = (logs + 1) * sizeof(uint32_t);
    if (!buffer_reserve(&sorted, count * sizeof(Located)) || !buffer_reserve(&counts, starts_size)) return NULL;
    if (firsts) assign_logs(intake, firsts);
    const Placement *placements = (const Placement *)intake->placements.at;
    Located *located = (Located *)sorted.at;
    uint32_t *starts = memset(counts.at, 0, starts_size);
    for (size_t i = 0; i < count; i++) starts[placements[i].partition + 1]++;
    for (size_t log = 0; log < logs; log++) starts[log + 1] += starts[log];
    for (uint32_t i = 0, offset = 0; i < count; offset += placements[i++].size) {
        Placement each = placements[i];
        located[starts[each.partition]++] = (Located){offset, each.ordinal, each.size, each.partition};
    }
    self->busy = true;
    for (size_t first = 0, end; batches && first < count; first = end) {
        SCOPED_OBJECT *partition = PyLong_FromLong(located[first].partition);
        bool begins = partition && (!first || located[first - 1].partition != located[first].partition);
        PyObject *own = begins ? PyDict_GetItem(first_bytes, partition) : NULL;
        size_t size = located[first].size, limit = own ? PyLong_AsUnsignedLongMask(own) : max_bytes;
        for (end = first + 1; end < count && located[end].partition == located[first].partition; end++)
            if ((size += located[end].size) > limit) break;
        SCOPED_OBJECT *batch = pack_rows(&intake->rows, located + first, end - first, intake->rows.size > UNLOCKED_BYTES, frame);
        if (!batch || PyList_Append(batches, batch) < 0) Py_CLEAR(batches);
    }
    self->busy = false;
    empty(intake);
    return Py_XNewRef(batches);
}

static PyObject *router_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int partitions, event_bytes, nesting, name_bytes, max_events;
    if (!PyArg_ParseTuple(args, "iiiii", &partitions, &event_bytes, &nesting, &name_bytes, &max_events)) return NULL;
    if (partitions < 1 || event_bytes > UINT16_MAX + 1 || name_bytes > UINT8_MAX || nesting > 1000)
        return PyErr_Format(PyExc_ValueError, "there are no partitions, or the limits exceed what a row can hold");
    Router *self = (Router *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    Decoder decoder = {.event_bytes = event_bytes, .nesting = nesting, .name_bytes = name_bytes};
    self->intake = (Intake){.decoder = decoder, .partitions = partitions, .max_events = max_events};
    return (PyObject *)self;
}

static PyObject *router_admit(Router *self, PyObject *names) {
    return check_idle(self->busy) ? admit_types(&self->intake.decoder, names) : NULL;
}

static void router_dealloc(Router *self) {
    buffer_free(&self->intake.decoder.extra);
    buffer_free(&self->intake.rows);
    buffer_free(&self->intake.placements);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(Router, router_new, router_dealloc, METHOD("add", router_add, METH_VARARGS),
            METHOD("admit", router_admit, METH_O), METHOD("lend", router_lend, METH_NOARGS),
            METHOD("drain", router_drain, METH_NOARGS), METHOD("pack", router_pack, METH_VARARGS));

PyObject *count_lines(PyObject *module, PyObject *body) {
    SCOPED_VIEWS(views);
    Slice text = view_bytes(&views, body);
    return views.failed ? NULL : PyLong_FromSize_t(count_lines_of(text));
}
