// A JVMTI agent for x86-64 Linux that single-steps one thread, and names each instruction's inlined methods.
// Build it with -shared -fPIC -mno-red-zone, load it with -agentpath and -XX:+DebugNonSafepoints, and have the thread
// call steps_begin and steps_end around a few hundred events. In a virtual machine that takes minutes.
#define _GNU_SOURCE
#include <jvmti.h>
#include <jvmticmlr.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <ucontext.h>

typedef struct { char *from, *to, *name; jmethodID method; int count; PCStackInfo *pcs; } Code;
static Code codes[1 << 17];
static char *steps[1 << 24];
static int loaded, taken;
static jvmtiEnv *jvm;

static void on_stub(jvmtiEnv *env, const char *name, const void *at, jint size) {
    codes[__sync_fetch_and_add(&loaded, 1)] = (Code) {(char *) at, (char *) at + size, strdup(name)};
}

static void on_method(jvmtiEnv *env, jmethodID method, jint size, const void *at, jint n, const jvmtiAddrLocationMap *map, const void *info) {
    const jvmtiCompiledMethodLoadInlineRecord *inlined = info;
    Code code = {(char *) at, (char *) at + size, 0, method, inlined ? inlined->numpcs : 0};
    code.pcs = calloc(code.count, sizeof *code.pcs);
    for (int i = 0; i < code.count; i++) {
        size_t bytes = inlined->pcinfo[i].numstackframes * sizeof(jmethodID);
        code.pcs[i] = inlined->pcinfo[i];
        code.pcs[i].methods = memcpy(malloc(bytes), inlined->pcinfo[i].methods, bytes);
    }
    codes[__sync_fetch_and_add(&loaded, 1)] = code;
}

static void on_step(int signal, siginfo_t *info, void *context) {
    if (taken < 1 << 24) steps[taken++] = (char *) ((ucontext_t *) context)->uc_mcontext.gregs[REG_RIP];
}

static void print(FILE *out, jmethodID method) {
    char *name = "?", *type = "?;";
    jclass holder;
    (*jvm)->GetMethodName(jvm, method, &name, 0, 0);
    if (!(*jvm)->GetMethodDeclaringClass(jvm, method, &holder)) (*jvm)->GetClassSignature(jvm, holder, &type, 0);
    fprintf(out, "%.*s.%s", (int) strlen(type) - 1, type, name);
}

void steps_begin(void) {
    sigaction(SIGTRAP, &(struct sigaction) {.sa_sigaction = on_step, .sa_flags = SA_SIGINFO}, 0);
    asm volatile("pushfq; orq $0x100, (%rsp); popfq");
}

static int ascending(const void *a, const void *b) {
    return (*(char **) a > *(char **) b) - (*(char **) a < *(char **) b);
}

// Writes collapsed stacks to the file that STEPS names.
void steps_end(void) {
    asm volatile("pushfq; andq $~0x100, (%rsp); popfq");
    FILE *out = fopen(getenv("STEPS"), "w");
    qsort(steps, taken, sizeof *steps, ascending);
    for (int i = 0, next = 0; i < taken; i = next) {
        while (next < taken && steps[next] == steps[i]) next++;
        Code *code = codes + loaded - 1;
        while (code >= codes && (steps[i] < code->from || steps[i] >= code->to)) code--;
        if (code < codes || code->name) {
            fprintf(out, "%s", code < codes ? "native" : code->name);
        } else {
            print(out, code->method);
            PCStackInfo *pc = code->pcs;
            while (pc < code->pcs + code->count && (char *) pc->pc <= steps[i]) pc++;
            for (int frame = pc < code->pcs + code->count ? pc->numstackframes - 2 : -1; frame >= 0; frame--) {
                fputc(';', out);
                print(out, pc->methods[frame]);
            }
        }
        fprintf(out, " %d\n", next - i);
    }
    fclose(out);
}

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *options, void *reserved) {
    jvmtiEventCallbacks callbacks = {.CompiledMethodLoad = on_method, .DynamicCodeGenerated = on_stub};
    (*vm)->GetEnv(vm, (void **) &jvm, JVMTI_VERSION);
    (*jvm)->AddCapabilities(jvm, &(jvmtiCapabilities) {.can_generate_compiled_method_load_events = 1});
    (*jvm)->SetEventCallbacks(jvm, &callbacks, sizeof callbacks);
    (*jvm)->SetEventNotificationMode(jvm, JVMTI_ENABLE, JVMTI_EVENT_DYNAMIC_CODE_GENERATED, 0);
    return (*jvm)->SetEventNotificationMode(jvm, JVMTI_ENABLE, JVMTI_EVENT_COMPILED_METHOD_LOAD, 0);
}
