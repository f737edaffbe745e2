package pagestore

import (
	"math/bits"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
)

// groupSize is the number of pages in one word of a pageSet. Group g has the pages from g*groupSize.
const groupSize = 64

// groupDigest is what memory knows about the stored hashes of one group of pages. A page and its
// hash can both be outdated, as after lost writes, and then only the digest disagrees.
type groupDigest struct {
	// coveredPages has a bit for each page whose hash is in sum. Other hashes are absent or being rewritten.
	coveredPages uint64
	// sum is the low half of the sum of those hashes.
	sum uint64
}

// digestTable holds the digests of one pageFile: 4 MB for 60 GB of 4 KiB pages.
type digestTable struct {
	// mutex is never held during I/O.
	mutex  sync.RWMutex
	groups []groupDigest
	// version changes with every update.
	version uint64
}

// copyGroups fills destination with the digests from firstGroup on, and returns the table's version.
func (t *digestTable) copyGroups(firstGroup int, destination []groupDigest) (version uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	clear(destination[copy(destination, t.groups[min(firstGroup, len(t.groups)):]):])
	return t.version
}

func (t *digestTable) getVersion() uint64 { return t.copyGroups(0, nil) }

// removePages uncovers some pages of group. It subtracts, because addPages may change the group at the same time.
func (t *digestTable) removePages(group int, removed groupDigest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.groups[group].coveredPages &^= removed.coveredPages
	t.groups[group].sum -= removed.sum
	t.version++
}

// addPages covers the pages of additions, which the table must not cover yet.
func (t *digestTable) addPages(additions digestAdditions) {
	if len(additions) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if missingCount := additions[len(additions)-1].group + 1 - len(t.groups); missingCount > 0 {
		t.groups = append(t.groups, make([]groupDigest, missingCount)...)
	}
	for _, addition := range additions {
		t.groups[addition.group].coveredPages |= addition.coveredPages
		t.groups[addition.group].sum += addition.sum
	}
	t.version++
}

type digestAddition struct {
	group int
	groupDigest
}

// digestAdditions holds the digests of newly written pages, in ascending order.
type digestAdditions []digestAddition

func (a *digestAdditions) addBlock(pages block) {
	for index := range pages.count {
		page := pages.getNumber(index)
		if group := int(page / groupSize); len(*a) == 0 || (*a)[len(*a)-1].group != group {
			*a = append(*a, digestAddition{group: group})
		}
		last := &(*a)[len(*a)-1]
		last.coveredPages |= 1 << (page % groupSize)
		last.sum += pages.getHash(index).Lo
	}
}

// hashSpan holds the stored hashes of consecutive pages, and the digests of their groups.
type hashSpan struct {
	firstGroup int
	digests    []groupDigest
	firstPage  uint32
	hashes     []byte
}

var hashSpanPool = sync.Pool{New: func() any { return new(hashSpan) }}

func (s *hashSpan) resetGroups(firstGroup, count int) {
	s.firstGroup, s.digests = firstGroup, resizeBuffer(s.digests, count)
}

// resetPages sizes hashes for the pages from the first to the last that digests cover.
func (s *hashSpan) resetPages() {
	var firstPage, lastPage uint32
	for index, digest := range s.digests {
		if digest.coveredPages == 0 {
			continue
		}
		groupStart := uint32(s.firstGroup+index) * groupSize
		if firstPage == 0 {
			firstPage = groupStart + uint32(bits.TrailingZeros64(digest.coveredPages))
		}
		lastPage = groupStart + uint32(bits.Len64(digest.coveredPages)-1)
	}
	s.firstPage, s.hashes = firstPage, s.hashes[:0]
	if firstPage > 0 {
		s.hashes = resizeBuffer(s.hashes, int(lastPage-firstPage+1)*chain.ChecksumSize)
	}
}

func (s *hashSpan) coversPage(page uint32) bool {
	return s.digests[int(page/groupSize)-s.firstGroup].coveredPages&(1<<(page%groupSize)) != 0
}

func (s *hashSpan) getHashesFrom(page uint32) []byte {
	return s.hashes[int(page-s.firstPage)*chain.ChecksumSize:]
}

// sumPages sums the hashes of the pages of group that have a bit in pageMask.
func (s *hashSpan) sumPages(group int, pageMask uint64) (sum chain.Checksum) {
	for ; pageMask != 0; pageMask &= pageMask - 1 {
		sum = sum.Add(chain.DecodeChecksum(s.getHashesFrom(uint32(group*groupSize + bits.TrailingZeros64(pageMask)))))
	}
	return sum
}
