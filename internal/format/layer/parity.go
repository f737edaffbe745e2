package layer

import (
	"crypto/subtle"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
)

// Parity is the XOR of a layer's even and of its odd blocks, each padded with zeros.
// It recovers one block of each class, and so any two adjacent ones.
type Parity [2][]byte

// AddBlock includes the stored block at blockIndex, or excludes it again.
func (p *Parity) AddBlock(blockIndex int, data []byte) {
	sum := &p[blockIndex%len(p)]
	*sum = append(*sum, make([]byte, max(len(data)-len(*sum), 0))...)
	subtle.XORBytes(*sum, *sum, data)
}

// GetBlock returns the block at blockIndex and its padding, once all others of its class are excluded.
func (p *Parity) GetBlock(blockIndex int) []byte { return p[blockIndex%len(p)] }

// Append appends the blocks that hold p. They follow those of the index.
func (p *Parity) Append(dst []byte, tenant chain.TenantID) []byte {
	for class, sum := range p {
		header := block.Header{Kind: block.Parity, Tenant: tenant, First: uint64(class), Last: uint64(class)}
		dst = block.AppendAttachment(dst, header, sum)
	}
	return dst
}

// DecodeParity returns the parity after a stored index, which is empty if the layer has none.
func DecodeParity(data []byte) (parity Parity, _ error) {
	for len(data) > 0 {
		parsed, err := block.Parse(data)
		if err != nil {
			return Parity{}, err
		}
		if data = data[parsed.Size:]; parsed.Kind != block.Parity {
			continue
		}
		sum, err := parsed.GetAttachment()
		if err != nil {
			return Parity{}, err
		}
		parity.AddBlock(int(parsed.First%uint64(len(parity))), sum)
	}
	return parity, nil
}
