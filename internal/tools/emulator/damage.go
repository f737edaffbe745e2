package emulator

import (
	"errors"
	"io"
	"io/fs"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// The values of Damage.Action.
const (
	DamageDelete   = "delete"
	DamageTruncate = "truncate"
	DamageFlip     = "flip"
)

// Damage is the body of POST /_emulator/damage.
type Damage struct {
	// Key is relative to the bucket.
	Key    string `json:"key"`
	Action string `json:"action"`
	// Offset is the new size or the inverted byte. The default is half the size.
	Offset *int64 `json:"offset,omitempty"`
}

// damageKey damages the key in every bucket that holds it.
func (s *Server) damageKey(damage Damage) error {
	if damage.Action != DamageDelete && damage.Action != DamageTruncate && damage.Action != DamageFlip {
		return failure.Errorf(failure.InvalidRequest, "action is %q, expected delete, truncate or flip", damage.Action)
	}
	var buckets []string
	err := s.objects.Scan("", func(name string, _ *diskstore.Object) string {
		bucket := listQuery{delimiter: "/"}.groupEntry(listEntry{name: name})
		buckets = append(buckets, bucket.name)
		return bucket.getSuccessor()
	})
	isFound := false
	for _, bucket := range buckets {
		if damageErr := s.damageObject(bucket+damage.Key, damage); !errors.Is(damageErr, fs.ErrNotExist) {
			isFound, err = true, errors.Join(err, damageErr)
		}
	}
	if err == nil && !isFound {
		return failure.Errorf(failure.NotFound, "no bucket holds key %q", damage.Key)
	}
	return err
}

func (s *Server) damageObject(name string, damage Damage) error {
	reader, err := s.objects.OpenReader(name)
	if err != nil {
		return err
	}
	defer reader.Close()
	if damage.Action == DamageDelete {
		return s.objects.Delete(name)
	}
	offset := reader.Size() / 2
	if damage.Offset != nil {
		offset = *damage.Offset
	}
	if offset < 0 || offset >= reader.Size() {
		return failure.Errorf(failure.InvalidRequest, "offset %d is outside the %d bytes of %q", offset, reader.Size(), damage.Key)
	}
	damaged, err := s.objects.Stage(func(file io.Writer) error {
		if damage.Action == DamageTruncate {
			return reader.CopyRange(file, 0, offset)
		}
		return reader.CopyRange(&corruptingWriter{file, offset, 0xff}, 0, reader.Size())
	})
	if err != nil {
		return err
	}
	damaged.Headers, damaged.Modified = reader.Headers, reader.Modified
	if damage.Action == DamageFlip {
		damaged.ETag = reader.ETag // Corruption at rest changes no metadata.
	}
	err = s.objects.Put(name, damaged, func(current *diskstore.Object) error { return checkIfMatch(reader.ETag, current) })
	if errors.Is(err, errPrecondition) || errors.Is(err, errNoSuchKey) {
		return s.damageObject(name, damage) // A client replaced the object meanwhile.
	}
	return err
}
