package clusterrecord

import "slices"

// Encryption is the server-side encryption that a writer requests. The zero value selects the bucket's default.
type Encryption struct {
	Algorithm string `json:"algorithm"`
	KMSKeyID  string `json:"kms_key_id,omitempty"`
}

// IsWeakerThan ranks the bucket's default, AES256, aws:kms, and aws:kms with a key id, in that order.
// Any key id is as strong as another, since a bucket in another region needs its own key.
func (e Encryption) IsWeakerThan(other Encryption) bool { return e.getRank() < other.getRank() }

func (e Encryption) getRank() int {
	rank := slices.Index([]string{"", "AES256", "aws:kms"}, e.Algorithm)
	if e.KMSKeyID != "" {
		rank++
	}
	return rank
}
