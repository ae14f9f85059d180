/* Canonical UUIDs and IPv4 addresses as binary. Only text that unpacks to the very same bytes is packed. */
#pragma once

#include "base.h"

enum { UUID_BYTES = 16, UUID_TEXT = 36, IP_BYTES = 4, IP_TEXT = 15, SHORTEST_IP = 7 };

typedef uint8_t Bytes __attribute__((vector_size(16)));
typedef uint16_t Pairs __attribute__((vector_size(16)));
typedef uint64_t Words __attribute__((vector_size(16)));
typedef uint8_t HalfBytes __attribute__((vector_size(8)));

static uint32_t octet_text[256]; /* the digits, then a dot */

static inline uint64_t load_four(const uint8_t *at) {
    uint32_t four;
    memcpy(&four, at, sizeof four);
    return four;
}

/* Sixteen lowercase hexadecimal digits. */
static inline bool pack_digits(uint64_t first, uint64_t second, uint8_t *value) {
    Bytes text = (Bytes)(Words){first, second};
    Bytes digit = (Bytes)((Bytes)(text - '0') < 10), letter = (Bytes)((Bytes)(text - 'a') < 6);
    Pairs nibbles = (Pairs)((text & 15) + (letter & 9));
    HalfBytes bytes = __builtin_convertvector(nibbles << 4 | nibbles >> 8, HalfBytes);
    memcpy(value, &bytes, sizeof bytes);
    Words known = (Words)(digit | letter);
    return (known[0] & known[1]) == UINT64_MAX;
}

static inline bool pack_uuid(Slice text, uint8_t *value) {
    const uint8_t *at = text.at;
    return text.size == UUID_TEXT && at[8] == '-' && at[13] == '-' && at[18] == '-' && at[23] == '-' &&
           pack_digits(load_word(at), load_four(at + 9) | load_four(at + 14) << 32, value) &&
           pack_digits(load_four(at + 19) | load_four(at + 24) << 32, load_word(at + 28), value + 8);
}

static inline void unpack_digits(const uint8_t *value, uint8_t *text) {
    HalfBytes bytes;
    memcpy(&bytes, value, sizeof bytes);
    Pairs wide = __builtin_convertvector(bytes, Pairs);
    Bytes nibbles = (Bytes)(wide >> 4 | (wide & 15) << 8), digits = nibbles + '0' + ((Bytes)(nibbles > 9) & 39);
    memcpy(text, &digits, sizeof digits);
}

static inline size_t unpack_uuid(const uint8_t *value, uint8_t *text) {
    uint8_t digits[32];
    unpack_digits(value, digits), unpack_digits(value + 8, digits + 16);
    memcpy(text, digits, 8), memcpy(text + 9, digits + 8, 4), memcpy(text + 14, digits + 12, 4);
    memcpy(text + 19, digits + 16, 4), memcpy(text + 24, digits + 20, 12);
    text[8] = text[13] = text[18] = text[23] = '-';
    return UUID_TEXT;
}

static inline size_t octet_length(unsigned octet) { return 2 + (octet > 9) + (octet > 99); }

static inline size_t unpack_ip(const uint8_t *value, uint8_t *text) {
    size_t length = 0;
    for (int byte = IP_BYTES - 1; byte >= 0; byte--) {
        memcpy(text + length, &octet_text[value[byte]], 4);
        length += octet_length(value[byte]);
    }
    return length - 1;
}

/* Reads anything as some address, without a branch to mispredict, and keeps it if it prints as the same text. */
static inline bool pack_ip(Slice text, uint8_t *value) {
    if (text.size < SHORTEST_IP || text.size > IP_TEXT) return false;
    /* The text and a dot, from four loads that overlap. */
    size_t last = text.size - 4, middle = Py_MIN(last, 7);
    unsigned __int128 rest = load_four(text.at) | load_four(text.at + 3) << 24;
    rest |= (unsigned __int128)load_four(text.at + middle) << 8 * middle;
    rest |= (unsigned __int128)(load_four(text.at + last) | (uint64_t)'.' << 32) << 8 * last;
    uint64_t low = (uint64_t)rest, high = (uint64_t)(rest >> 64), wrong = 0;
    size_t length = 0;
    for (int byte = IP_BYTES - 1; byte >= 0; byte--) {
        /* Digits have bit 4 set, and a dot has not. */
        unsigned bits = (unsigned)__builtin_ctzll((~low & 0x101000) | 0x10000000) + 4;
        uint64_t digits = low << (32 - bits) & 0x0f0f0f;
        unsigned octet = (digits * 0x640a01 >> 16) & 255;
        wrong |= (low & ((1ull << bits) - 1)) ^ octet_text[octet];
        value[byte] = (uint8_t)octet;
        low = low >> bits | high << (64 - bits), high >>= bits;
        length += bits / 8;
    }
    return !wrong && length == text.size + 1;
}

static __attribute__((constructor)) void fill_tables(void) {
    for (int byte = 0; byte < 256; byte++) {
        char octet[16] = {0};
        snprintf(octet, sizeof octet, "%d.", byte);
        memcpy(&octet_text[byte], octet, 4);
    }
}
