package store

import (
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// rateLimitsSchema is created with its first row, in any format. Release b445def9 never reads it.
const rateLimitsSchema = `CREATE TABLE IF NOT EXISTS callkernel_rate_limits (name TEXT PRIMARY KEY, body BLOB NOT NULL) WITHOUT ROWID`

func codeRateLimit(c *binenc.Coder, limit *record.RateLimit) {
	binenc.String(c, &limit.Name)
	binenc.Fixed64(c, &limit.Incarnation)
	binenc.Fixed64(c, &limit.Division.Fingerprint)
	binenc.Slice(c, &limit.Division.Positions, func(c *binenc.Coder, position *record.SharePosition) {
		binenc.Int(c, &position.Index)
		binenc.Int(c, &position.InstanceCount)
	})
	c.Flags(&limit.Division.IsConfirmed, &limit.Division.HasChanged)
	binenc.Slice(c, &limit.Charges, func(c *binenc.Coder, charge *record.PermitCharge) {
		binenc.Int(c, &charge.Remaining)
		binenc.Int(c, &charge.Count)
	})
}

// SaveRateLimit implements record.RateLimitStorage.
func (s *Store) SaveRateLimit(limit *record.RateLimit) {
	s.ensureTable(&s.state.hasRateLimitTable, rateLimitsSchema)
	s.buffer = encodeBody(s.buffer, limit, codeRateLimit)
	s.exec(`INSERT OR REPLACE INTO callkernel_rate_limits VALUES (?, ?)`, limit.Name, s.buffer)
}

func (r Reader) readRateLimits() (limits []*record.RateLimit, _ error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_rate_limits'`)
	if tableCount == 0 {
		return nil, err
	}
	err = scanBodies(r, codeRateLimit, func(limit *record.RateLimit) error {
		limits = append(limits, limit)
		return nil
	}, `SELECT body FROM callkernel_rate_limits ORDER BY name`)
	return limits, err
}
