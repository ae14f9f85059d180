/* What every file uses: slices, growing buffers and 128-bit keys. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define XXH_INLINE_ALL
#include "arrow/vendored/xxhash/xxhash.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Rows are little-endian, and are read in place."
#endif

#define ALWAYS_INLINE inline __attribute__((always_inline))

#define MINUTE_MS 60000
#define END_OF_TIME INT32_MAX

typedef struct {
    const uint8_t *at;
    size_t size;
} Slice;

#define SLICE(literal) ((Slice){(const uint8_t *)(literal), sizeof(literal) - 1})

static inline bool slices_equal(Slice a, Slice b) { return a.size == b.size && memcmp(a.at, b.at, a.size) == 0; }

static inline bool is_digit(uint8_t c) { return c >= '0' && c <= '9'; }

static inline uint64_t load_word(const uint8_t *at) {
    uint64_t word;
    memcpy(&word, at, sizeof word);
    return word;
}

/* Batches, Parquet and Thrift write numbers seven bits at a time. Consumes one, or returns false. */
static inline bool take_varint(Slice *data, uint64_t *number) {
    *number = 0;
    for (unsigned shift = 0; data->size && shift < 64; shift += 7) {
        uint8_t byte = *data->at++;
        data->size--;
        *number |= (uint64_t)(byte & 127) << shift;
        if (byte < 128) return true;
    }
    return false;
}

static inline uint64_t unzigzag(uint64_t number) { return number >> 1 ^ -(number & 1); }

/* Consumes `size` bytes, or returns NULL. */
static inline const uint8_t *take_bytes(Slice *data, uint64_t size) {
    if (size > data->size) return NULL;
    data->at += size, data->size -= size;
    return data->at - size;
}

/* The address need not be valid. */
static ALWAYS_INLINE void prefetch_at(const void *base, size_t offset) {
    __builtin_prefetch((const void *)((uintptr_t)base + offset));
}

/* Tests of a word's eight bytes at once. The lowest bit set marks the first match; higher ones may be false. */
#define EACH_BYTE(byte) (0x0101010101010101ull * (byte))
static inline uint64_t bytes_below(uint64_t word, uint8_t limit) {
    return (word - EACH_BYTE(limit)) & ~word & EACH_BYTE(0x80);
}
static inline uint64_t bytes_equal(uint64_t word, uint8_t byte) { return bytes_below(word ^ EACH_BYTE(byte), 1); }
static inline size_t first_byte(uint64_t matches) { return (size_t)__builtin_ctzll(matches) / 8; }

typedef struct {
    uint8_t *at;
    size_t size, capacity;
} Buffer;

static inline void buffer_free(Buffer *buffer) {
    free(buffer->at);
    *buffer = (Buffer){0};
}

#define SCOPED_BUFFER __attribute__((cleanup(buffer_free))) Buffer

/* Sets MemoryError, with or without the interpreter lock, and returns NULL. */
static inline __attribute__((cold)) void *out_of_memory(void) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyErr_NoMemory();
    PyGILState_Release(state);
    return NULL;
}

/* Room for `more` bytes past the end, or NULL with MemoryError set. The caller adds what it uses to `size`. */
static inline uint8_t *buffer_reserve(Buffer *buffer, size_t more) {
    if (buffer->size + more >= buffer->capacity) {
        size_t capacity = buffer->size + buffer->size / 2 + more + 64;
        uint8_t *at = realloc(buffer->at, capacity);
        if (!at) return out_of_memory();
        buffer->at = at;
        buffer->capacity = capacity;
    }
    return buffer->at + buffer->size;
}

static inline bool buffer_append(Buffer *buffer, const void *data, size_t size) {
    uint8_t *end = buffer_reserve(buffer, size);
    if (!end) return false;
    memcpy(end, data, size);
    buffer->size += size;
    return true;
}

static inline PyObject *buffer_to_bytes(const Buffer *buffer) {
    return PyBytes_FromStringAndSize((const char *)buffer->at, (Py_ssize_t)buffer->size);
}

/* Aligned loosely, so that the structs which begin with one need no padding. */
typedef struct __attribute__((packed, aligned(4))) {
    uint64_t low, high;
} Key;

static inline Key key_of(Slice text) {
    XXH128_hash_t hash = XXH3_128bits(text.at, text.size);
    return (Key){hash.low64, hash.high64};
}

/* The key of a tuple, from the key of its first values and that of its last. Archives store keys: never change this. */
static inline Key key_join(Key first, Key last) {
    return (Key){first.low * 0x9e3779b97f4a7c13ull + last.low, first.high * 0xc2b2ae3d27d4eb4full + last.high};
}

static inline bool keys_equal(Key a, Key b) { return a.low == b.low && a.high == b.high; }

static inline void cleanup_object(PyObject **object) { Py_XDECREF(*object); }

#define SCOPED_OBJECT __attribute__((cleanup(cleanup_object))) PyObject

static inline PyObject *new_bytes(size_t size) { return PyBytes_FromStringAndSize(NULL, (Py_ssize_t)size); }

static inline void *bytes_of(PyObject *bytes) { return PyBytes_AS_STRING(bytes); }

static inline Slice slice_of(PyObject *bytes) { return (Slice){bytes_of(bytes), (size_t)PyBytes_GET_SIZE(bytes)}; }

/* Taking the interpreter lock back can cost milliseconds, so only long calls give it up. Live batches are short. */
static inline PyThreadState *unlock_if_long(size_t records) { return records >= 8192 ? PyEval_SaveThread() : NULL; }

static inline void relock(PyThreadState *thread) {
    if (thread) PyEval_RestoreThread(thread);
}

/* For objects that are `busy` while they work without the lock. */
static inline bool check_idle(bool busy) {
    return !busy || PyErr_Format(PyExc_RuntimeError, "another thread is using this object");
}
