/* The body of a packed batch, as docs/storage.md describes it. `batches.py` frames it. */
#include "batch.h"

#include "binary.h"
#include "module.h"
#include "row.h"
#include "views.h"

/* A value begins with a number. An even one is twice the length of the text that follows. */
enum { UUID_FOLLOWS = 1, IP_FOLLOWS = 3, FIRST_REPEAT = 5 };
/* The long texts come last, where lz4 takes over. */
static const int ORDER[TEXT_FIELDS] = {ADVERTISER, CAMPAIGN, USER, IP, PUBLISHER, SERVER, ID, USER_AGENT, EXTRA};
#define SELDOM_REPEATED (1 << ID | 1 << USER | 1 << IP)
#define SLOT_BITS 11
#define USUAL_BYTES 32
#define BLOCK 128
#define LONGEST_VARINT 10

static inline uint8_t *put_varint(uint8_t *out, uint64_t number) {
    for (; number >> 14; number >>= 7) *out++ = (uint8_t)number | 128;
    bool two = number >> 7;
    out[0] = (uint8_t)(number | two << 7), out[1] = (uint8_t)(number >> 7);
    return out + 1 + two;
}

/* `take_varint`, without a branch to mispredict for one or two bytes. */
static ALWAYS_INLINE bool take_number(Slice *data, uint64_t *number) {
    if (data->size < 2 || data->at[0] & data->at[1] & 128) return take_varint(data, number);
    size_t two = data->at[0] >> 7;
    *number = (data->at[0] & 127) | ((size_t)data->at[1] << 7 & -two);
    data->at += 1 + two, data->size -= 1 + two;
    return true;
}

static ALWAYS_INLINE uint8_t *put_value(uint8_t *out, Slice value, const uint8_t *readable) {
    if (pack_uuid(value, out + 1)) return *out = UUID_FOLLOWS, out + 1 + UUID_BYTES;
    if (value.size && is_digit(*value.at) && pack_ip(value, out + 1)) return *out = IP_FOLLOWS, out + 1 + IP_BYTES;
    out = put_varint(out, 2 * value.size);
    /* Copying a fixed size takes no call. */
    if (value.size - 1 < USUAL_BYTES && readable - value.at >= USUAL_BYTES) memcpy(out, value.at, USUAL_BYTES);
    else if (value.size) memcpy(out, value.at, value.size);
    return out + value.size;
}

/* A value on its way into a batch. */
typedef struct {
    Key key;
    const uint8_t *at;
    /* Its slot, and once it is there, its number among the column's values. */
    uint32_t size, number;
} Value;

/* Adds the texts' lengths to `weight`. A slot keeps only its latest value, so no input can make this slow. */
static ALWAYS_INLINE bool pack_column(Buffer *body, const Text text, bool repeats, size_t *weight) {
    /* Only the small table of slots is cleared. Each names one of `seen`, of which the first equals nothing. */
    Value seen[1 + (1 << SLOT_BITS)], block[BLOCK];
    uint16_t slots[1 << SLOT_BITS];
    unsigned bits = Py_MIN(SLOT_BITS, 65 - __builtin_clzll(text.records | 1)), used = 0, values = 0;
    if (repeats) memset(slots, 0, sizeof *slots << bits), seen[0] = (Value){{-1, -1}};
    const uint8_t *readable = text.data.at + text.data.size;
    for (size_t first = 0; first < text.records; first += BLOCK) {
        /* One partition's values lie far apart. Their misses overlap only in loops that have no branch to mispredict. */
        size_t count = Py_MIN(BLOCK, text.records - first), bytes = 0;
        for (size_t i = 0; i < count; i++) {
            Slice value = text_at(&text, first + i);
            block[i].at = value.at, bytes += block[i].size = (uint32_t)value.size;
            prefetch_at(value.at, 0), prefetch_at(value.at, value.size + 15);
        }
        for (Value *each = block; repeats && bytes && each < block + count; each++) {
            Slice value = {each->size ? each->at : text.data.at, each->size};
            Key key = value.size < 16 ? key_for(value, readable) : (Key){XXH3_64bits(value.at, value.size), INT64_MAX};
            each->key = key, each->number = (uint32_t)place_of(key, bits);
        }
        uint8_t *out = buffer_reserve(body, bytes + count * LONGEST_VARINT + USUAL_BYTES);
        if (!out) return false;
        for (Value *each = block; each < block + count; each++) {
            Slice value = {each->at, each->size};
            if (repeats && value.size) {
                unsigned known = slots[each->number];
                /* A long text's key is a hash, and the log must hold exactly what was sent. */
                if (keys_equal(seen[known].key, each->key) &&
                    (value.size < 16 || slices_equal(value, (Slice){seen[known].at, seen[known].size}))) {
                    out = put_varint(out, FIRST_REPEAT + 2 * (uint64_t)seen[known].number);
                    continue;
                }
                used += !known, known += used & -!known;
                slots[each->number] = (uint16_t)known, seen[known] = *each, seen[known].number = values;
            }
            out = put_value(out, value, readable), values++;
        }
        body->size = (size_t)(out - body->at), *weight += bytes;
    }
    return true;
}

bool pack_records(Packed *packed, const Text *texts, const int64_t *time, const uint8_t *type, const uint32_t *record,
                  size_t count) {
    Buffer *body = &packed->body;
    SCOPED_BUFFER codes = {0};
    uint8_t *out = buffer_reserve(body, (count + 1) * 80);
    if (!out || !buffer_reserve(&codes, count * sizeof *record)) return false;
    packed->weight = count * ROW_HEADER, packed->earliest = TIME_LIMIT, packed->latest = 0;
    out = put_varint(out, count);
    int64_t previous = 0;
    for (size_t i = 0; i < count; i++) {
        size_t at = record ? record[i] : i;
        uint64_t step = (uint64_t)time[at] - (uint64_t)previous;
        out = put_varint(out, (step << 1 ^ -(step >> 63)) << 1 | (type[at] == CLICK));
        previous = time[at];
        packed->earliest = Py_MIN(packed->earliest, previous), packed->latest = Py_MAX(packed->latest, previous);
    }
    body->size = (size_t)(out - body->at);
    for (int place = 0; place < TEXT_FIELDS; place++) {
        int field = ORDER[place];
        Text text = texts[field];
        for (size_t i = 0; record && i < count; i++) ((uint32_t *)codes.at)[i] = (uint32_t)text_code(&text, record[i]);
        if (record) text.codes = (const uint32_t *)codes.at, text.records = count;
        size_t start = body->size;
        size_t *weight = &packed->weight;
        if (!(SELDOM_REPEATED >> field & 1 ? pack_column(body, text, false, weight) : pack_column(body, text, true, weight)))
            return false;
        if (field == ID) packed->plain = body->size - start > count * (1 + UUID_BYTES) ? start : body->size;
    }
    return true;
}

PyObject *pack_batch(PyObject *module, PyObject *args) {
    PyObject *sources, *times, *clicks, *chosen;
    if (!PyArg_ParseTuple(args, "O!OOO", &PyTuple_Type, &sources, &times, &clicks, &chosen)) return NULL;
    SCOPED_VIEWS(views);
    Slice click = view_bytes(&views, clicks), records = view_bytes(&views, chosen);
    const int64_t *time = view_array(&views, times, click.size * sizeof *time);
    Text texts[TEXT_FIELDS];
    for (int field = 0; field < TEXT_FIELDS; field++) {
        PyObject *source = PyTuple_GetItem(sources, field);
        texts[field] = source ? view_text(&views, source) : (Text){0};
        if (!source || views.failed) return NULL;
        if (texts[field].records != click.size) return PyErr_Format(PyExc_TypeError, "the columns differ in length");
    }
    const uint32_t *record = (const uint32_t *)records.at;
    size_t count = records.size / sizeof *record;
    for (size_t i = 0; i < count; i++)
        if (record[i] >= click.size) return PyErr_Format(PyExc_IndexError, "a record is out of range");
    SCOPED_PACKED packed = {0};
    if (!pack_records(&packed, texts, time, click.at, record, count)) return NULL;
    return Py_BuildValue("NnnLL", buffer_to_bytes(&packed.body), packed.plain, packed.weight, packed.earliest, packed.latest);
}

/* Values stay where they lie, but for the binary ones, whose text goes to `spare`. Returns false if damaged. */
static bool read_column(Slice *input, const uint8_t *data, uint8_t **spare, size_t count, uint32_t *restrict bounds,
                        uint32_t *restrict codes, uint32_t *values, uint32_t **addresses) {
    Slice rest = *input;
    uint32_t first = *values, next = first;
    /* Most events lack some field. One empty value then serves the whole column. */
    if (count && count <= rest.size && !*rest.at && !memcmp(rest.at, rest.at + 1, count - 1)) {
        for (size_t i = 0; i < count; i++) codes[i] = next;
        bounds[2 * next] = bounds[2 * next + 1] = 0, *values = next + 1;
        return take_bytes(input, count);
    }
    for (size_t i = 0; i < count; i++) {
        uint64_t token;
        /* A branch that predicts well, so that the next value's place doesn't wait for this one's first byte. */
        if (rest.size && (*rest.at | 2) == IP_FOLLOWS) {
            bool is_ip = *rest.at == IP_FOLLOWS;
            const uint8_t *binary = is_ip ? take_bytes(&rest, 1 + IP_BYTES) : take_bytes(&rest, 1 + UUID_BYTES);
            if (!binary) return false;
            binary++;
            if (addresses && is_ip) memcpy((*addresses)++, binary, IP_BYTES);
            bounds[2 * next] = (uint32_t)(*spare - data);
            *spare += is_ip ? unpack_ip(binary, *spare) : unpack_uuid(binary, *spare);
            bounds[2 * next + 1] = (uint32_t)(*spare - data), codes[i] = next++;
            continue;
        }
        if (!take_number(&rest, &token)) return false;
        bool repeat = token & 1;
        size_t size = token >> 1 & (repeat - (size_t)1);
        const uint8_t *at = rest.at;
        if (!take_bytes(&rest, size) || (repeat & ((token - FIRST_REPEAT) / 2 >= next - first))) return false;
        bounds[2 * next] = (uint32_t)(at - data), bounds[2 * next + 1] = (uint32_t)(at - data + size);
        codes[i] = next + ((first + (uint32_t)(token - FIRST_REPEAT) / 2 - next) & -(uint32_t)repeat);
        next += !repeat;
    }
    *input = rest, *values = next;
    return true;
}

/* Without `out`, it only adds up their sizes. */
static bool join(PyObject *pieces, uint8_t *out, size_t *size) {
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(pieces); i++) {
        SCOPED_VIEWS(views);
        Slice piece = view_bytes(&views, PyList_GET_ITEM(pieces, i));
        if (views.failed) return false;
        if (out && piece.size) memcpy(out + *size, piece.at, piece.size);
        *size += piece.size;
    }
    return true;
}

PyObject *read_batches(PyObject *module, PyObject *args) {
    PyObject *pieces;
    size_t count, size = 0, done = 0;
    if (!PyArg_ParseTuple(args, "O!n", &PyList_Type, &pieces, &count) || !join(pieces, NULL, &size)) return NULL;
    if (size > INT32_MAX / 4 || count > size) return PyErr_Format(PyExc_ValueError, "it is too large");
    /* Unpacking an address takes three times its bytes, at most. */
    SCOPED_OBJECT *texts = new_bytes(4 * size + 1), *times = new_bytes(count * sizeof(int64_t));
    SCOPED_OBJECT *minutes = new_bytes(count * sizeof(int64_t)), *clicks = new_bytes(count);
    SCOPED_OBJECT *bounds = new_bytes(count * TEXT_FIELDS * 8), *codes = new_bytes(count * TEXT_FIELDS * 4);
    SCOPED_OBJECT *addresses = new_bytes(count * IP_BYTES);
    if (!texts || !times || !minutes || !clicks || !bounds || !codes || !addresses) return NULL;
    uint8_t *data = bytes_of(texts), *spare = data + size;
    if (!join(pieces, data, &(size_t){0})) return NULL;
    int64_t *time = bytes_of(times), *minute = bytes_of(minutes), start = count ? END_OF_TIME : 0, end = 0;
    uint32_t values[TEXT_FIELDS] = {0}, *first = bytes_of(addresses), *address = first;
    Slice rest = {data, size};
    bool sound = true;
    PyThreadState *thread = unlock_if_long(count);
    for (uint64_t own, stamp = 0; sound && rest.size; done += own) {
        sound = take_varint(&rest, &own) && own <= count - done;
        for (uint64_t i = done, now = 0; sound && i < done + own; i++) {
            sound = take_number(&rest, &stamp) && (now += unzigzag(stamp >> 1)) < TIME_LIMIT;
            ((uint8_t *)bytes_of(clicks))[i] = stamp & 1, time[i] = (int64_t)now, minute[i] = now / MINUTE_MS;
            start = Py_MIN(start, minute[i]), end = Py_MAX(end, minute[i] + 1);
        }
        for (int place = 0; sound && place < TEXT_FIELDS; place++) {
            size_t field = ORDER[place];
            sound = read_column(&rest, data, &spare, own, (uint32_t *)bytes_of(bounds) + 2 * field * count,
                                (uint32_t *)bytes_of(codes) + field * count + done, &values[field],
                                field == IP ? &address : NULL);
        }
    }
    relock(thread);
    if (!sound || done != count) return PyErr_Format(PyExc_ValueError, "it breaks off at record %zu", done);
    return Py_BuildValue("OOO(LL)OOOy#O", times, minutes, clicks, (long long)start, (long long)end, texts, bounds, codes,
                         values, (Py_ssize_t)sizeof values, address == first + count ? addresses : Py_None);
}
