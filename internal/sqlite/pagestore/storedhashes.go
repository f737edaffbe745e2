package pagestore

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// groupsPerScan is the number of groups whose hashes one read of a whole hash file transfers.
const groupsPerScan = runBytes / (groupSize * chain.ChecksumSize)

// readHashes fills the hashes of pages with stored ones that match the digests.
func (f *pageFile) readHashes(pages block) error {
	span := hashSpanPool.Get().(*hashSpan)
	defer hashSpanPool.Put(span)
	firstGroup, lastGroup := int(pages.first/groupSize), int(pages.getNumber(pages.count-1)/groupSize)
	if err := f.readVerifiedSpan(span, firstGroup, lastGroup-firstGroup+1); err != nil {
		return err
	}
	for index := range pages.count {
		if page := pages.getNumber(index); !span.coversPage(page) {
			return fmt.Errorf("%w: %s does not hold page %d", ErrDamaged, f.data.Name(), page)
		}
	}
	copy(pages.hashes, span.getHashesFrom(pages.first))
	return nil
}

func (f *pageFile) readVerifiedSpan(span *hashSpan, firstGroup, groupCount int) error {
	span.resetGroups(firstGroup, groupCount)
	for {
		version := f.digests.copyGroups(firstGroup, span.digests)
		err := f.readSpan(span)
		if err == nil {
			err = f.verifySpan(span)
		}
		// A writer may have started to rewrite other pages of these groups. It updates the digests first.
		if err == nil || f.digests.getVersion() == version {
			return err
		}
	}
}

func (f *pageFile) readSpan(span *hashSpan) error {
	if span.resetPages(); len(span.hashes) == 0 {
		return nil
	}
	return readStored(f.hashes, span.hashes, computeHashesSize(span.firstPage-1))
}

func (f *pageFile) verifySpan(span *hashSpan) error {
	for index, digest := range span.digests {
		if group := span.firstGroup + index; span.sumPages(group, digest.coveredPages).Lo != digest.sum {
			return fmt.Errorf("%w: the hashes of pages %d to %d in %s are not those that were written",
				ErrDamaged, max(1, group*groupSize), (group+1)*groupSize-1, f.hashes.Name())
		}
	}
	return nil
}

// uncoverPages removes pages from the digests, so that their stored hashes may change.
// After an error some of them are removed.
func (f *pageFile) uncoverPages(pages pageSet) error {
	span := hashSpanPool.Get().(*hashSpan)
	defer hashSpanPool.Put(span)
	for group, pageMask := range pages {
		if pageMask == 0 {
			continue
		}
		var digest [1]groupDigest
		f.digests.copyGroups(group, digest[:])
		if pageMask &= digest[0].coveredPages; pageMask == 0 {
			continue
		}
		if err := f.readVerifiedSpan(span, group, 1); err != nil {
			return err
		}
		f.digests.removePages(group, groupDigest{coveredPages: pageMask, sum: span.sumPages(group, pageMask).Lo})
	}
	return nil
}

// scanHashes returns the digests and the sum of the stored hashes of pages.
// The caller must compare that sum with a database checksum before it trusts the digests.
func (f *pageFile) scanHashes(pages pageSet) (digests []groupDigest, sum chain.Checksum, err error) {
	digests = make([]groupDigest, len(pages))
	for group, pageMask := range pages {
		digests[group].coveredPages = pageMask
	}
	var span hashSpan
	for ; span.firstGroup < len(digests); span.firstGroup += len(span.digests) {
		// A span has no empty groups, so the holes of a sparse file are not read.
		emptyCount := slices.IndexFunc(pages[span.firstGroup:], func(pageMask uint64) bool { return pageMask != 0 })
		if emptyCount < 0 {
			break
		}
		span.firstGroup += emptyCount
		end := span.firstGroup
		for end < min(len(digests), span.firstGroup+groupsPerScan) && pages[end] != 0 {
			end++
		}
		span.digests = digests[span.firstGroup:end]
		if err := f.readSpan(&span); err != nil {
			return nil, sum, err
		}
		for index, digest := range span.digests {
			groupSum := span.sumPages(span.firstGroup+index, digest.coveredPages)
			span.digests[index].sum, sum = groupSum.Lo, sum.Add(groupSum)
		}
	}
	return digests, sum, nil
}

// loadDigests derives the digests from the stored hashes of pages, which must sum to expectedSum.
// It precedes any concurrent use of f.
func (f *pageFile) loadDigests(pages pageSet, expectedSum chain.Checksum) error {
	digests, sum, err := f.scanHashes(pages)
	if err != nil {
		return err
	}
	if sum != expectedSum {
		return fmt.Errorf("%w: the hashes in %s sum to %s, expected %s", ErrDamaged, f.hashes.Name(), sum, expectedSum)
	}
	f.digests.groups = digests
	return nil
}
