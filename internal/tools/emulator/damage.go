package emulator

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// The values of Damage.Action.
const (
	DamageDelete   = "delete"
	DamageTruncate = "truncate"
	DamageFlip     = "flip"
	// The next three make every GET fail until the object is overwritten or DamageMakeReadable
	// is applied. They leave the content, HEAD and listings as they are. A GET gives 503 SlowDownRead,
	// as MinIO does for a corrupt object, ends after half of its body, or gives 403 InvalidObjectState.
	DamageUnavailable  = "unavailable"
	DamageCutBody      = "cut_body"
	DamageArchive      = "archive"
	DamageMakeReadable = "make_readable"
)

var damageActions = []string{
	DamageDelete, DamageTruncate, DamageFlip, DamageUnavailable, DamageCutBody, DamageArchive, DamageMakeReadable,
}

// readFailureErrors is keyed by diskstore.Object.ReadFailure.
var readFailureErrors = map[string]error{DamageUnavailable: errUnreadable, DamageArchive: errArchived}

// Damage is the body of POST /_emulator/damage.
type Damage struct {
	// Key is relative to the bucket.
	Key    string `json:"key"`
	Action string `json:"action"`
	// Offset is the new size or the inverted byte. The default is half the size.
	Offset *int64 `json:"offset,omitempty"`
}

// Damage damages the key in every bucket that holds it. It returns failure.NotFound if none does.
func (s *service) Damage(damage Damage) error {
	if !slices.Contains(damageActions, damage.Action) {
		return failure.Errorf(failure.InvalidRequest, "action is %q, expected one of %v", damage.Action, damageActions)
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

func (s *service) damageObject(name string, damage Damage) error {
	reader, err := s.objects.openObject(name)
	if err != nil {
		return err
	}
	defer reader.Close()
	if damage.Action == DamageDelete {
		return s.objects.deleteObjects([]string{name}, func(string, *diskstore.Object) {})
	}
	damaged, err := s.objects.Stage(func(file io.Writer) error { return writeDamagedContent(file, reader, damage) })
	if err != nil {
		return err
	}
	damaged.Headers, damaged.Modified = reader.Headers, reader.Modified
	if damage.Action != DamageTruncate {
		damaged.ETag = reader.ETag // Corruption at rest changes no metadata.
	}
	switch damage.Action {
	case DamageUnavailable, DamageCutBody, DamageArchive:
		damaged.ReadFailure = damage.Action
	case DamageTruncate, DamageFlip:
		damaged.ReadFailure = reader.ReadFailure
	}
	err = s.objects.Put(name, damaged, func(current *diskstore.Object) error { return checkIfMatch(reader.ETag, current) })
	if errors.Is(err, errPrecondition) || errors.Is(err, errNoSuchKey) {
		return s.damageObject(name, damage) // A client replaced the object meanwhile.
	}
	return err
}

func writeDamagedContent(file io.Writer, reader objectReader, damage Damage) error {
	offset := reader.Size() / 2
	if damage.Offset != nil {
		offset = *damage.Offset
	}
	switch {
	case damage.Action != DamageTruncate && damage.Action != DamageFlip:
		return reader.CopyRange(file, 0, reader.Size())
	case offset < 0 || offset >= reader.Size():
		return failure.Errorf(failure.InvalidRequest, "offset %d is outside the %d bytes of %q", offset, reader.Size(), damage.Key)
	case damage.Action == DamageTruncate:
		return reader.CopyRange(file, 0, offset)
	default:
		return reader.CopyRange(&corruptingWriter{file, offset, 0xff}, 0, reader.Size())
	}
}
