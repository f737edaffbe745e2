package sourceapi

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// codecVersion is the first field of each binary body.
const codecVersion = 1

// The bits of the flags fields.
const (
	stagedFlag = 1 << iota
	resyncFlag
	verifiedFlag
	removedFlag
)

// The least sizes of list elements, which bound what a decoder allocates.
const (
	minPatchSize       = 3
	minTransactionSize = chain.ChecksumSize + 5
	minFileReportSize  = 2*chain.ChecksumSize + 7
)

func encodeFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func appendTarget(buffer []byte, session Session, base Base) []byte {
	buffer = chain.AppendString(append(buffer, session.Tenant[:]...), session.Node)
	return base.Checksum.Append(chain.AppendUvarints(buffer, session.Epoch, uint64(base.Txid)))
}

func readTarget(decoder *chain.Decoder, name string) (Session, Base) {
	return Session{Name: name, Tenant: decoder.ReadTenantID(), Node: decoder.ReadString(), Epoch: decoder.ReadUvarint()},
		Base{Txid: chain.Txid(decoder.ReadUvarint()), Checksum: decoder.ReadChecksum()}
}

func appendPages(buffer []byte, pages []chain.PagePatch) []byte {
	buffer = chain.AppendUvarints(buffer, uint64(len(pages)))
	for _, page := range pages {
		buffer = append(chain.AppendUvarints(buffer, uint64(page.Page), uint64(len(page.Data))), page.Data...)
	}
	return buffer
}

func readPages(decoder *chain.Decoder) (pages []chain.PagePatch) {
	for range decoder.ReadCount(minPatchSize) {
		page := chain.PagePatch{Page: decoder.ReadUvarint32(), Data: decoder.ReadBytes(decoder.ReadCount(1))}
		if page.Page == 0 || len(page.Data) == 0 {
			decoder.Fail()
			return nil
		}
		pages = append(pages, page)
	}
	return pages
}

// decodeBody calls read with a decoder of the fields after the version.
func decodeBody(body []byte, read func(*chain.Decoder)) error {
	decoder := chain.NewDecoder(body)
	if version := decoder.ReadUvarint(); version != codecVersion {
		return failure.Errorf(failure.InvalidRequest, "the body has protocol version %d, expected %d", version, codecVersion)
	}
	if read(decoder); !decoder.IsComplete() {
		return failure.Errorf(failure.InvalidRequest, "the body of %d bytes is invalid: %w", len(body), chain.ErrMalformed)
	}
	return nil
}

// PeekSession returns the Session with which the encoding of a HashRequest, StagedPages or Batch for tenant name starts.
func PeekSession(name string, body []byte) (session Session, err error) {
	err = decodeBody(body, func(decoder *chain.Decoder) {
		session, _ = readTarget(decoder, name)
		decoder.ReadBytes(decoder.Len())
	})
	return session, err
}

// Encode returns r as a request body.
func (r HashRequest) Encode() []byte {
	return chain.AppendUvarints(appendTarget([]byte{codecVersion}, r.Session, r.Base), uint64(r.FirstPage), uint64(r.PageCount))
}

// DecodeHashRequest is the inverse of HashRequest.Encode for tenant name.
func DecodeHashRequest(name string, body []byte) (r HashRequest, err error) {
	err = decodeBody(body, func(decoder *chain.Decoder) {
		r.Session, r.Base = readTarget(decoder, name)
		if r.FirstPage, r.PageCount = decoder.ReadUvarint32(), decoder.ReadUvarint32(); r.FirstPage == 0 {
			decoder.Fail()
		}
	})
	return r, err
}

// EncodeHashes returns the body of the reply to a HashRequest.
func EncodeHashes(hashes []chain.Checksum) []byte {
	buffer := chain.AppendUvarints([]byte{codecVersion}, uint64(len(hashes)))
	for _, hash := range hashes {
		buffer = hash.Append(buffer)
	}
	return buffer
}

// DecodeHashes is the inverse of EncodeHashes.
func DecodeHashes(body []byte) (hashes []chain.Checksum, err error) {
	err = decodeBody(body, func(decoder *chain.Decoder) {
		hashes = make([]chain.Checksum, decoder.ReadCount(chain.ChecksumSize))
		for index := range hashes {
			hashes[index] = decoder.ReadChecksum()
		}
	})
	return hashes, err
}

// Encode returns s as a request body.
func (s StagedPages) Encode() []byte {
	buffer := appendTarget([]byte{codecVersion}, s.Session, s.Base)
	return appendPages(chain.AppendUvarints(buffer, encodeFlag(s.DiscardsEarlier, 1)), s.Pages)
}

// DecodeStagedPages is the inverse of StagedPages.Encode for tenant name. The patches alias body.
func DecodeStagedPages(name string, body []byte) (s StagedPages, err error) {
	err = decodeBody(body, func(decoder *chain.Decoder) {
		s.Session, s.Base = readTarget(decoder, name)
		s.DiscardsEarlier, s.Pages = decoder.ReadUvarint() != 0, readPages(decoder)
	})
	return s, err
}

// Encode returns b as a request body.
func (b Batch) Encode() []byte {
	buffer := chain.AppendUvarints(appendTarget([]byte{codecVersion}, b.Session, b.Base), uint64(len(b.Transactions)))
	for _, t := range b.Transactions {
		flags := encodeFlag(t.IsStaged, stagedFlag) | encodeFlag(t.IsResync, resyncFlag) | encodeFlag(t.Verified.Time != 0, verifiedFlag)
		buffer = chain.AppendUvarints(buffer, flags, uint64(t.PageCount), uint64(t.NotBefore), uint64(t.NotAfter))
		buffer = appendPages(t.Checksum.Append(buffer), t.Pages)
		if flags&verifiedFlag != 0 {
			buffer = chain.AppendUvarints(buffer, uint64(t.Verified.Txid), uint64(t.Verified.Time))
		}
	}
	return buffer
}

// DecodeBatch is the inverse of Batch.Encode for tenant name. The patches alias body.
func DecodeBatch(name string, body []byte) (b Batch, err error) {
	err = decodeBody(body, func(decoder *chain.Decoder) {
		b.Session, b.Base = readTarget(decoder, name)
		b.Transactions = make([]Transaction, decoder.ReadCount(minTransactionSize))
		for index := range b.Transactions {
			flags := decoder.ReadUvarint()
			b.Transactions[index] = Transaction{
				IsStaged: flags&stagedFlag != 0, IsResync: flags&resyncFlag != 0, PageCount: decoder.ReadUvarint32(),
				NotBefore: decoder.ReadTime(), NotAfter: decoder.ReadTime(), Checksum: decoder.ReadChecksum(), Pages: readPages(decoder),
			}
			if flags&verifiedFlag != 0 {
				b.Transactions[index].Verified = VerifiedState{Txid: chain.Txid(decoder.ReadUvarint()), Time: decoder.ReadTime()}
			}
		}
	})
	if err == nil {
		err = b.validate()
	}
	return b, err
}

func (b Batch) validate() error {
	for index, t := range b.Transactions {
		switch {
		case t.PageCount == 0:
			return failure.Errorf(failure.InvalidRequest, "transaction %d has page count 0, expected at least 1", index)
		case t.NotAfter <= 0 || t.NotBefore < 0 || t.NotBefore > t.NotAfter:
			return failure.Errorf(failure.InvalidRequest, "transaction %d has the invalid interval %s to %s", index, t.NotBefore, t.NotAfter)
		case t.IsStaged && index > 0:
			return failure.Errorf(failure.InvalidRequest, "transaction %d uses the staged pages, which only the first one may", index)
		case t.IsResync && len(b.Transactions) > 1:
			return failure.Errorf(failure.InvalidRequest, "a resync is in a batch of %d transactions, expected 1", len(b.Transactions))
		}
	}
	return nil
}

// Encode returns h as a request body.
func (h Heartbeat) Encode() []byte {
	buffer := chain.AppendUvarints([]byte{codecVersion}, uint64(len(h.Files)))
	for _, file := range h.Files {
		buffer = appendTarget(chain.AppendString(buffer, file.Session.Name), file.Session, file.Base)
		flags := encodeFlag(file.IsResyncing, resyncFlag) | encodeFlag(file.IsRemoved, removedFlag)
		buffer = chain.AppendUvarints(buffer, uint64(file.Watermark), uint64(file.BackupTxid), flags)
	}
	return buffer
}

// DecodeHeartbeat is the inverse of Heartbeat.Encode.
func DecodeHeartbeat(body []byte) (h Heartbeat, err error) {
	err = decodeBody(body, func(decoder *chain.Decoder) {
		h.Files = make([]FileReport, decoder.ReadCount(minFileReportSize))
		for index := range h.Files {
			file := &h.Files[index]
			file.Session, file.Base = readTarget(decoder, decoder.ReadString())
			file.Watermark, file.BackupTxid = decoder.ReadTime(), chain.Txid(decoder.ReadUvarint())
			flags := decoder.ReadUvarint()
			file.IsResyncing, file.IsRemoved = flags&resyncFlag != 0, flags&removedFlag != 0
		}
	})
	if err == nil && len(h.Files) > MaxHeartbeatFileCount {
		err = failure.Errorf(failure.TooLarge, "the heartbeat has %d files, expected at most %d", len(h.Files), MaxHeartbeatFileCount)
	}
	return h, err
}
