/* An event as the decoder writes it, before it is packed into a batch. Logs of the first format hold these rows.
 *
 *   1 byte    version (high four bits), and the type's number (low four bits)
 *   6 bytes   time, in epoch milliseconds
 *   3 bytes   lengths of id, advertiser and campaign
 *   12 bytes  lengths of user, ip, user_agent, publisher, server and extra; 0 means absent
 *   ...       those nine texts, in UTF-8
 *
 * Numbers are little-endian. The log's entries and messages carry the checksums.
 */
#pragma once

#include "base.h"

enum { ID, ADVERTISER, CAMPAIGN, USER, IP, USER_AGENT, PUBLISHER, SERVER, EXTRA, TEXT_FIELDS };

/* The numbers of added types are the decoder's own. Only their names are stored. */
enum { IMPRESSION, CLICK, FIRST_ADDED };

#define NAME_FIELDS 3
#define ROW_VERSION 0x10
#define ROW_TYPE 0x0f
#define ROW_HEADER 22
/* In the year 5138. It keeps every minute far below END_OF_TIME. */
#define TIME_LIMIT 100000000000000

static inline int64_t row_time(const uint8_t *row) { return (int64_t)(load_word(row) >> 8 & 0xffffffffffff); }

static inline size_t row_length(const uint8_t *row, int field) {
    return field < NAME_FIELDS ? row[7 + field] : row[4 + 2 * field] | (size_t)row[5 + 2 * field] << 8;
}

/* Writes where each text of the row at `offset` begins, and where the last ends. Returns the place after those. */
static inline uint32_t *row_bounds(const uint8_t *row, uint32_t offset, uint32_t *out) {
    *out++ = offset += ROW_HEADER;
    for (int field = 0; field < TEXT_FIELDS; field++) *out++ = offset += (uint32_t)row_length(row, field);
    return out;
}

static inline void row_begin(uint8_t *row, int type, int64_t time) {
    row[0] = ROW_VERSION | type;
    memcpy(row + 1, &time, 6);
}

static inline void row_set_length(uint8_t *row, int field, size_t length) {
    if (field < NAME_FIELDS) row[7 + field] = (uint8_t)length;
    else memcpy(row + 4 + 2 * field, &length, 2);
}
