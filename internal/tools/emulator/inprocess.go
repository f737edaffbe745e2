package emulator

import (
	"io"
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// inProcessEndpoint uses a reserved domain, so a client that lacks the transport reaches no server.
const inProcessEndpoint = "http://emulator.invalid"

// RequestEvent describes a request that has arrived and has not taken effect.
type RequestEvent struct {
	Client string
	// Method is one of the objectstore.Method constants.
	Method string
	// Keys are relative to the bucket. A listing has its prefix, and only a batch delete has several.
	Keys []string
	// Fault is the fault that a rule injects into the request, or empty.
	Fault Fault
}

// ReplaceEvent describes the deletion or overwrite of an existing object by a client.
type ReplaceEvent struct {
	Client string
	// Key is relative to the bucket.
	Key      string
	IsDelete bool
	// NewContent is what an overwrite stores, which a fault may have truncated. It must not be modified.
	NewContent []byte
}

// Hooks observe an InProcessServer. Each may be nil.
type Hooks struct {
	// OnRequest is called concurrently. It may block, which delays that request.
	OnRequest func(RequestEvent)
	// BeforeReplace is called when the change is certain and not yet visible, also for a delayed write.
	// Other writes wait meanwhile, so it may clone the contents but must not sleep or write.
	BeforeReplace func(ReplaceEvent)
}

// InProcessOptions configures an InProcessServer.
type InProcessOptions struct {
	// Profile is ProfileS3, the default, or ProfileNone.
	Profile string
	// Seed selects the profile's latencies and random errors.
	Seed  uint64
	Hooks Hooks
	// Clock replaces time.Now as the wall clock of the store.
	Clock func() time.Time
}

// InProcessServer is an emulator with no socket and no file, so it works under testing/synctest.
// It accepts any credentials.
type InProcessServer struct {
	*service
	memory *memoryBackend
}

// NewInProcess returns an empty emulator, which runs until Close.
func NewInProcess(options InProcessOptions) (*InProcessServer, error) {
	serviceOptions := Options{Profile: options.Profile}
	if err := serviceOptions.normalize(); err != nil {
		return nil, err
	}
	memory := newMemoryBackend()
	server := &InProcessServer{service: newService(serviceOptions, memory, options.Seed), memory: memory}
	if options.Clock != nil {
		server.readClock = options.Clock
	}
	if options.Hooks.OnRequest != nil {
		server.onRequest = options.Hooks.OnRequest
	}
	if options.Hooks.BeforeReplace != nil {
		server.beforeReplace = func(client, key string, next *diskstore.Object) {
			event := ReplaceEvent{Client: client, Key: key, IsDelete: next == nil}
			if next != nil {
				event.NewContent = memory.getStagedContent(next)
			}
			options.Hooks.BeforeReplace(event)
		}
	}
	return server, nil
}

// Endpoint returns the base URL for FormatStoreURL.
func (s *InProcessServer) Endpoint() string { return inProcessEndpoint }

// NewTransport returns a value for objectstore.Options.Transport. If clientID is not empty,
// it replaces the client id of each request.
func (s *InProcessServer) NewTransport(clientID string) http.RoundTripper {
	return inProcessTransport{service: s.service, clientID: clientID}
}

// ReplaceObject stores content at once, without a request, faults or hooks.
func (s *InProcessServer) ReplaceObject(bucketAndKey string, content []byte) error {
	object, err := s.objects.Stage(func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	object.Modified = s.readClock().UTC()
	return s.objects.Put(bucketAndKey, object, func(*diskstore.Object) error { return nil })
}

// CloneContents returns a private, fault-free copy of the readable objects under bucketAndPrefix,
// as given to FormatStoreURL. It copies no content.
func (s *InProcessServer) CloneContents(bucketAndPrefix string) *memstore.Store {
	return s.cloneObjects(bucketAndPrefix, func(object *diskstore.Object) bool { return object.ReadFailure == "" })
}

// CloneAllContents is like CloneContents, but includes the objects that damage has made unreadable.
func (s *InProcessServer) CloneAllContents(bucketAndPrefix string) *memstore.Store {
	return s.cloneObjects(bucketAndPrefix, func(*diskstore.Object) bool { return true })
}

func (s *InProcessServer) cloneObjects(bucketAndPrefix string, isIncluded func(*diskstore.Object) bool) *memstore.Store {
	clone, prefix := memstore.New(), strings.TrimSuffix(bucketAndPrefix, "/")+"/"
	for _, object := range s.memory.listObjects() {
		if key, hasPrefix := strings.CutPrefix(object.name, prefix); hasPrefix && isIncluded(object.metadata) {
			clone.AddShared(object.content, objectstore.ObjectInfo{
				Key: key, Size: int64(len(object.content)), ETag: object.metadata.ETag, LastModified: object.metadata.Modified,
			})
		}
	}
	return clone
}
